package io.varve.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** SeaweedFS's S3 server, behind a relay that adds Amazon's latency and can hold traffic back. */
final class Storage {
  /** How many ports it takes. */
  static final int PORTS = 9;

  private static final double MEDIAN_MILLIS = 25;

  /** Of the latency's logarithm. It puts p99 at 200 ms. */
  private static final double DEVIATION = 0.894;

  private static final Pattern CALLER = Pattern.compile("\\bapp/(\\S+)");
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final int port;
  private volatile long fixedMillis;
  private volatile Predicate<String> cutOff = _ -> false;

  /** Starts {@code weed} from the PATH. It ends with the audit. */
  Storage(Path dir, int port) throws IOException {
    this.port = port;
    Path data = Files.createDirectories(dir.resolve("objects"));
    List<String> command =
        new ArrayList<>(
            List.of(
                """
                weed server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
                -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=100 -s3.port.iceberg=0
                -volume.minFreeSpace=200MiB -filer.localSocket=filer.sock -s3.localSocket=s3.sock\
                """
                    .split("\\s", -1)));
    int next = port + 1;
    for (String part : List.of("s3", "filer", "master", "volume")) {
      command.add("-" + part + ".port=" + next++);
      command.add("-" + part + ".port.grpc=" + next++);
    }
    ProcessBuilder weed = new ProcessBuilder(command).directory(data.toFile());
    admit(weed.environment());
    Process process =
        weed.redirectErrorStream(true).redirectOutput(dir.resolve("weed.log").toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    if (!Tasks.await(() -> status("POST", port + 3, "/buckets/varve/") == 201)
        || !Tasks.await(() -> status("GET", port + 1, "/status") == 200)) {
      throw new IOException("SeaweedFS did not start. See " + dir.resolve("weed.log"));
    }
    ServerSocket listener = new ServerSocket(port, 4096, LOOPBACK);
    var _ = Tasks.spawn(() -> accept(listener));
  }

  /** Gives a process the server's key, and has each node name itself in its requests. */
  static void admit(Map<String, String> environment) {
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.put("AWS_ACCESS_KEY_ID", "audit");
    environment.put("AWS_SECRET_ACCESS_KEY", "audit-secret");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.merge("VARVE_JAVA_OPTS", "-Dsdk.ua.appId=%n", (a, b) -> a + " " + b);
  }

  String location() {
    return "s3://varve/audit?endpoint=http://127.0.0.1:" + port;
  }

  /** Gives every request this latency meanwhile. */
  void slow(long millis, Runnable meanwhile) {
    fixedMillis = millis;
    meanwhile.run();
    fixedMillis = 0;
  }

  /** Holds these nodes' traffic meanwhile, and then delivers it, so old requests arrive late. */
  void cut(Predicate<String> nodes, Runnable meanwhile) {
    cutOff = nodes;
    try {
      meanwhile.run();
    } finally {
      cutOff = _ -> false;
    }
  }

  private void accept(ServerSocket listener) {
    try (listener) {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> relay(caller));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void relay(Socket caller) {
    CompletableFuture<String> node = new CompletableFuture<>();
    AtomicBoolean awaited = new AtomicBoolean();
    try (caller;
        Socket server = new Socket(LOOPBACK, port + 1)) {
      Thread.startVirtualThread(() ->
          copy(
              caller,
              server,
              (bytes, length) -> {
                if (!node.isDone()) {
                  Matcher name = CALLER.matcher(new String(bytes, 0, length, ISO_8859_1));
                  if (name.find()) {
                    node.complete(name.group(1));
                  }
                }
                if (!awaited.getAndSet(true)) {
                  Tasks.sleep(latency());
                }
                hold(node.getNow(""));
              }));
      copy(
          server,
          caller,
          (bytes, length) -> {
            // A "100 Continue" is in the middle of a request, which is delayed only once.
            awaited.set(new String(bytes, 0, Math.min(length, 12), ISO_8859_1).endsWith(" 100"));
            hold(node.getNow(""));
          });
    } catch (IOException _) {
      // The caller sees its connection close, and tries again.
    }
  }

  private interface Gate {
    void pass(byte[] bytes, int length);
  }

  private static void copy(Socket from, Socket to, Gate gate) {
    byte[] bytes = new byte[1 << 16];
    try {
      to.setTcpNoDelay(true);
      for (int length; (length = from.getInputStream().read(bytes)) > 0; ) {
        gate.pass(bytes, length);
        to.getOutputStream().write(bytes, 0, length);
      }
      to.shutdownOutput();
    } catch (IOException _) {
      // One end has gone. The server's own time-out ends the other direction.
    }
  }

  private long latency() {
    double draw = ThreadLocalRandom.current().nextGaussian();
    return fixedMillis > 0 ? fixedMillis : Math.round(MEDIAN_MILLIS * Math.exp(DEVIATION * draw));
  }

  private void hold(String node) {
    while (cutOff.test(node)) {
      Tasks.sleep(20);
    }
  }

  private static int status(String method, int port, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, BodyHandlers.discarding()).statusCode();
    } catch (IOException _) {
      return 0;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
