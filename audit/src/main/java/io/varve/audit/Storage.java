package io.varve.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.varve.bench.rig.SeaweedServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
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
  static final int PORTS = 1 + SeaweedServer.PORTS;

  private static final String KEY = "audit";
  private static final String SECRET = "audit-secret";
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
    var _ = new SeaweedServer(dir.resolve("objects"), port + 1, KEY, SECRET);
    ServerSocket listener = new ServerSocket(port, 4096, LOOPBACK);
    var _ = Tasks.spawn(() -> accept(listener));
  }

  /** Gives a process the server's key, and has each node name itself in its requests. */
  static void admit(Map<String, String> environment) {
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.put("AWS_ACCESS_KEY_ID", KEY);
    environment.put("AWS_SECRET_ACCESS_KEY", SECRET);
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
}
