package io.varve.objects;

import io.varve.bench.ports.PortRange;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A real S3 server on loopback, with one bucket. */
final class SeaweedFs implements AutoCloseable {
  static final AwsCredentialsProvider CREDENTIALS = credentials("test-secret");

  private static final String BUCKET = "varve";
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
      """;

  private final Process process;
  private final int port;

  static boolean installed() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "weed")));
  }

  static AwsCredentialsProvider credentials(String secret) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create("test-key", secret));
  }

  SeaweedFs(Path dir) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-dir=" + dir,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=128",
                "-volume.max=32",
                "-volume.minFreeSpace=200MiB",
                "-s3.port.iceberg=0",
                "-filer.localSocket=" + dir.resolve("filer.sock"),
                "-s3.localSocket=" + dir.resolve("s3.sock"),
                "-s3.config=" + Files.writeString(dir.resolve("s3.json"), IDENTITIES)));
    int next = PortRange.freePorts(8);
    for (String part : List.of("master", "volume", "filer", "s3")) {
      for (String kind : List.of(".port.grpc=", ".port=")) {
        command.add("-" + part + kind + next++);
      }
    }
    port = next - 1;
    Path log = dir.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    createBucket(log);
  }

  S3Location location(String prefix) {
    return S3Location.parse("s3://" + BUCKET + "/" + prefix + "?endpoint=http://127.0.0.1:" + port);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void createBucket(Path log) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    try (S3Client s3 = S3Calls.client(location(""), CREDENTIALS)) {
      while (true) {
        try {
          s3.createBucket(request -> request.bucket(BUCKET));
          break;
        } catch (SdkException starting) {
          if (!process.isAlive() || Instant.now().isAfter(deadline)) {
            close();
            throw new IOException("SeaweedFS did not start: " + Files.readString(log), starting);
          }
          Thread.sleep(200);
        }
      }
      // It holds its first writes. A test's would be sent again, and could land after a delete.
      s3.putObject(request -> request.bucket(BUCKET).key("first"), RequestBody.fromString("x"));
    }
  }
}
