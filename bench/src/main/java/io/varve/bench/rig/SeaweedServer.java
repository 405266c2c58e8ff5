package io.varve.bench.rig;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A SeaweedFS process on loopback, with the S3 bucket {@code varve} and one key. */
public final class SeaweedServer implements AutoCloseable {
  /** How many ports it takes. S3 is on the first. */
  public static final int PORTS = 8;

  private static final int FILER_OFFSET = 2;
  private static final Duration START_LIMIT = Duration.ofMinutes(2);

  private final Process process;

  public static boolean isInstalled() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "weed")));
  }

  /** Starts {@code weed} from the PATH, with its log beside its folder. It ends with this JVM. */
  public SeaweedServer(Path data, int port, String key, String secret) {
    List<String> command =
        new ArrayList<>(
            List.of(
                """
                weed server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
                -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=100 -s3.port.iceberg=0
                -volume.minFreeSpace=200MiB -filer.localSocket=filer.sock -s3.localSocket=s3.sock\
                """
                    .split("\\s", -1)));
    int next = port;
    for (String part : List.of("s3", "filer", "master", "volume")) {
      command.add("-" + part + ".port=" + next++);
      command.add("-" + part + ".port.grpc=" + next++);
    }
    ProcessBuilder weed = new ProcessBuilder(command).directory(data.toFile());
    weed.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    weed.environment().put("AWS_ACCESS_KEY_ID", key);
    weed.environment().put("AWS_SECRET_ACCESS_KEY", secret);
    try {
      Files.createDirectories(data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Path log = data.resolveSibling("weed.log");
    process = Processes.start(weed, log);
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    String what = "SeaweedFS to start. See " + log;
    Processes.await(
        what, START_LIMIT, () -> status("POST", port + FILER_OFFSET, "/buckets/varve/") == 201);
    Processes.await(what, START_LIMIT, () -> status("GET", port, "/status") == 200);
  }

  /** Kills it. */
  @Override
  public void close() {
    process.destroyForcibly();
    Processes.await("SeaweedFS to end", START_LIMIT, () -> !process.isAlive());
  }

  private static int status(String verb, int port, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(verb, HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, BodyHandlers.discarding()).statusCode();
    } catch (IOException _) {
      return 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
