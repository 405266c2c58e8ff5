package io.varve.bench.rig;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An S3 endpoint on a loopback port, whose latency and cuts can change while a cluster runs on it.
 * The product gives it no help: each node's SDK is told to put the node's name in its user agent.
 */
public final class S3Server implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final double REQUEST_BYTES_PER_NANO = 0.09;
  private static final double NODE_BYTES_PER_NANO = 1.25;
  private static final Pattern CALLER = Pattern.compile("\\bapp/(\\S+)");
  private static final Pattern BUCKET = Pattern.compile("^/[^/]*/?");

  static {
    // The JDK reads these once. Its defaults add 40 ms to a reply, and close a crowd's connections.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxIdleConnections", "20000");
    System.setProperty("sun.net.httpserver.idleInterval", "600");
  }

  /** One request. The node is empty for a caller that is none, and the key for a listing. */
  public record Request(String node, String verb, String key) {}

  private final Path folder;
  private final S3Bucket bucket;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService diskThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("s3-disk-", 0).factory());
  private final Map<String, Long> requests = new ConcurrentHashMap<>();
  private final Map<String, Long> linksFreeAt = new ConcurrentHashMap<>();
  private volatile StorageLatency latency;
  private volatile boolean express;
  private volatile boolean limited;

  // All guarded by this.
  private Predicate<Request> held = _ -> false;
  private Predicate<Request> heldOnce = _ -> false;
  private long heals;
  private boolean delivers;

  /** Keeps each object as a file under {@code folder}, and serves those that are there already. */
  public S3Server(Path folder, StorageLatency latency) {
    this.folder = folder;
    this.latency = latency;
    try {
      bucket = new S3Bucket(folder);
      server =
          HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), BACKLOG);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(threads);
    server.createContext("/", this::serve);
    server.start();
  }

  /** The value for a node's {@code objects}. */
  public String location() {
    return express
        ? "s3://" + ExpressGate.BUCKET + "?region=us-east-1"
        : "s3://" + S3Bucket.NAME + "?endpoint=" + url();
  }

  /** Plays Amazon's STS and an S3 Express bucket, for the clusters that start from now on. */
  public void actAsExpress() throws IOException {
    Files.writeString(podToken(), ExpressGate.POD_TOKEN);
    express = true;
  }

  private Path podToken() {
    return folder.resolveSibling("pod-token");
  }

  private String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  public Path folder() {
    return folder;
  }

  /**
   * Prepares the environment of {@code bin/varve}, so that it and its nodes can use this server.
   */
  public void admit(Map<String, String> environment) {
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    String noFile = folder.resolveSibling("no-profile").toString();
    environment.putAll(
        express
            ? Map.of(
                "AWS_ENDPOINT_URL",
                url(),
                "AWS_REGION",
                "us-east-1",
                "AWS_ROLE_ARN",
                "arn:aws:iam::1:role/varve",
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                podToken().toString(),
                "AWS_CONFIG_FILE",
                noFile,
                "AWS_SHARED_CREDENTIALS_FILE",
                noFile)
            : Map.of("AWS_ACCESS_KEY_ID", "rig", "AWS_SECRET_ACCESS_KEY", "rig"));
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.merge("VARVE_JAVA_OPTS", "-Dsdk.ua.appId=%n", (a, b) -> a + " " + b);
  }

  public void add(String key, VirtualObject object) {
    bucket.add(key, object);
  }

  /** From now on a reply also takes the time of its bytes, on its own and on its node's link. */
  public void limitBandwidth() {
    limited = true;
  }

  private Duration timeToSend(Request request, long bytes) {
    if (!limited || request.verb().equals("HEAD")) {
      return Duration.ZERO;
    }
    long now = System.nanoTime();
    long onLink = (long) (bytes / NODE_BYTES_PER_NANO);
    long free =
        linksFreeAt.merge(
            request.node(), now + onLink, (busy, _) -> now + Math.max(0, busy - now) + onLink);
    return Duration.ofNanos(Math.max(free - now, (long) (bytes / REQUEST_BYTES_PER_NANO)));
  }

  public void setLatency(StorageLatency latency) {
    this.latency = latency;
  }

  /**
   * Leaves this node's requests unanswered until {@link #heal}, as a network that drops packets.
   */
  public void cut(String node) {
    hold(request -> request.node().equals(node));
  }

  public void cutAll() {
    hold(_ -> true);
  }

  /** Leaves only the next request that matches unanswered. */
  public synchronized void loseNext(Predicate<Request> matches) {
    heldOnce = matches;
  }

  /**
   * Ends all cuts.
   *
   * @param deliver whether what was held takes effect late, or is lost with its connection
   */
  public synchronized void heal(boolean deliver) {
    held = _ -> false;
    delivers = deliver;
    heals++;
    notifyAll();
  }

  /** How many requests have come, by {@code PUT}, {@code GET}, {@code LIST} and so on. */
  public Map<String, Long> requests() {
    return new TreeMap<>(requests);
  }

  @Override
  public void close() {
    heal(false);
    server.stop(0);
    threads.shutdownNow();
    diskThreads.shutdownNow();
  }

  private synchronized void hold(Predicate<Request> matches) {
    held = held.or(matches);
  }

  /** Half of the delay passes before the request takes effect, and half after. */
  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Request request = describe(exchange);
      requests.merge(request.verb(), 1L, Long::sum);
      Duration oneWay = latency.draw(ThreadLocalRandom.current()).dividedBy(2);
      byte[] body = S3Bucket.bodyOf(exchange);
      if (travels(request, oneWay)) {
        S3Bucket.Reply stopped = express ? ExpressGate.intercept(exchange, body) : null;
        try (S3Bucket.Reply reply = stopped != null ? stopped : handle(exchange, request, body)) {
          if (travels(request, oneWay.plus(timeToSend(request, reply.length())))) {
            reply.sendTo(exchange);
          }
        }
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  /** A change waits for the disk on a thread of its own, or a stalled disk would stop reads too. */
  private S3Bucket.Reply handle(HttpExchange exchange, Request request, byte[] body)
      throws IOException, InterruptedException {
    if (exchange.getRequestMethod().equals("GET")) {
      return bucket.handle(exchange, request.key(), body);
    }
    try {
      return diskThreads.submit(() -> bucket.handle(exchange, request.key(), body)).get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  private static Request describe(HttpExchange exchange) {
    Matcher caller =
        CALLER.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("User-Agent")));
    String key = BUCKET.matcher(exchange.getRequestURI().getPath()).replaceFirst("");
    return new Request(
        caller.find() ? caller.group(1) : "",
        key.isEmpty() ? "LIST" : exchange.getRequestMethod(),
        key);
  }

  private boolean travels(Request request, Duration time) throws InterruptedException {
    Thread.sleep(time);
    synchronized (this) {
      if (heldOnce.test(request)) {
        heldOnce = _ -> false;
      } else if (!held.test(request)) {
        return true;
      }
      for (long before = heals; heals == before; ) {
        wait();
      }
      return delivers;
    }
  }
}
