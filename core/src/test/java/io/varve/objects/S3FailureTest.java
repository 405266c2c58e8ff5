package io.varve.objects;

import static io.varve.objects.ObjectStoreContract.assertFails;
import static io.varve.objects.ObjectStoreContract.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.varve.base.ErrorCode;
import io.varve.objects.S3Backoff.Patience;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The documented failures of S3 that a healthy server won't produce, from a scripted one. */
final class S3FailureTest {
  private static final String CREATOR = "x-amz-meta-varve-creator";
  private static final Duration SHORT = Duration.ofMillis(300);
  private static final Duration LONG = Duration.ofHours(1);

  private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
  private final List<String> verbs = new CopyOnWriteArrayList<>();
  private final Set<URI> probes = ConcurrentHashMap.newKeySet();
  private volatile boolean ignoresConditions;
  private volatile boolean servesOthers;
  private volatile String creator;
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            verbs.add(exchange.getRequestMethod());
            creator =
                exchange
                    .getRequestHeaders()
                    .getOrDefault(CREATOR, List.of("" + creator))
                    .getFirst();
            script.remove().handle(exchange);
          }
        });
    server.createContext("/bucket/probe/", this::answerProbe);
    server.createContext(
        "/bucket/" + ObjectStore.ID_KEY,
        exchange -> {
          try (exchange) {
            (servesOthers ? reply(200, "id") : error(403, "AccessDenied")).handle(exchange);
          }
        });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    String location = "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort();
    store = new S3ObjectStore(S3Location.parse(location), SeaweedFs.CREDENTIALS);
  }

  private void answerProbe(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      URI key = exchange.getRequestURI();
      boolean deletes = exchange.getRequestMethod().equals("DELETE");
      boolean done = deletes ? probes.remove(key) : probes.add(key) || ignoresConditions;
      (done ? reply(deletes ? 204 : 200, "") : error(412, "PreconditionFailed")).handle(exchange);
    }
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void retriesThrottlingAndACutOffBody() {
    script.add(error(503, "SlowDown"));
    script.add(exchange -> {
      exchange.sendResponseHeaders(206, 4);
      exchange.getResponseBody().write(bytes("ab"));
      exchange.getResponseBody().flush();
    });
    script.add(reply(206, "abcd"));

    assertThat(store.get("key", 0, 4)).isEqualTo(bytes("abcd"));
  }

  @Test
  void anObjectThatAloneKeepsFailingIsDamaged() {
    script.addAll(Collections.nCopies(50, error(500, "InternalError")));
    assertFails(ErrorCode.UNAVAILABLE, "InternalError", () -> store.get("key", 0, 4));

    servesOthers = true;
    assertFails(ErrorCode.DAMAGED, "key cannot be read", () -> store.get("key", 0, 4));
  }

  @Test
  void anObjectThatIsThrottledOrFailsBrieflyIsNot() {
    servesOthers = true;
    script.addAll(Collections.nCopies(4, error(500, "InternalError")));
    script.add(reply(206, "abcd"));
    assertThat(store.get("key", 0, 4)).isEqualTo(bytes("abcd"));

    script.addAll(Collections.nCopies(50, error(503, "SlowDown")));
    ObjectStore hasty = storeWith(new Patience(SHORT, SHORT, LONG));
    assertFails(ErrorCode.UNAVAILABLE, "SlowDown", () -> hasty.get("key", 0, 4));
  }

  private S3Calls callsWith(Patience patience) {
    var location =
        S3Location.parse("s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
    return new S3Calls(location, SeaweedFs.CREDENTIALS, S3Deadlines.USUAL, patience);
  }

  private ObjectStore storeWith(Patience patience) {
    return new S3ObjectStore(callsWith(patience), "");
  }

  @ParameterizedTest
  @CsvSource({"503, SlowDown", "429, TooManyRequests", "503, ServiceUnavailable"})
  void everyKindOfRequestWaitsOutAServerThatShedsLoad(int status, String code) {
    Consumer<HttpHandler> atLast =
        reply -> {
          script.addAll(Collections.nCopies(4, error(status, code)));
          script.add(reply);
        };
    var lake = new S3LakeFolder(callsWith(Patience.LAKE), "", true);

    atLast.accept(reply(206, "abcd"));
    assertThat(lake.read(new LakeFolder.Version("key", 4, "tag"), 0, 4)).isEqualTo(bytes("abcd"));
    atLast.accept(reply(200, "<ListBucketResult></ListBucketResult>"));
    assertThat(lake.list(10)).isEmpty();
    atLast.accept(reply(200, "x"));
    assertThat(store.get("key")).isEqualTo(bytes("x"));
    atLast.accept(reply(200, ""));
    assertThat(store.putIfAbsent("key", bytes("x"))).isTrue();
    atLast.accept(reply(204, ""));
    store.delete("key");
    assertThat(script).isEmpty();
  }

  @Test
  void throttlingInsideA200IsWaitedOutToo() {
    script.addAll(Collections.nCopies(4, error(200, "SlowDown")));
    script.add(reply(200, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>"));

    new S3LakeFolder(callsWith(Patience.LAKE), "", true)
        .publish(new LakeFolder.Draft("key", "upload", "tag"));

    assertThat(script).isEmpty();
  }

  @Test
  @Timeout(30)
  void aServerThatTakesNothingAndGivesNoReasonIsSoonAnOutage() {
    script.addAll(Collections.nCopies(50, reply(503, "<html>No healthy upstream</html>")));
    ObjectStore patient = storeWith(new Patience(LONG, SHORT, LONG));

    assertFails(ErrorCode.UNAVAILABLE, "status 503", () -> patient.put("key", bytes("x")));
  }

  @Test
  @Timeout(60)
  void aRequestWaitsWhileOthersAreServedButNotForEver() {
    servesOthers = true;
    Duration longest = Duration.ofSeconds(4);
    ObjectStore busy = storeWith(new Patience(longest.dividedBy(2), SHORT, longest));
    script.addAll(
        Collections.nCopies(
            200,
            exchange -> {
              busy.get(ObjectStore.ID_KEY);
              error(503, "SlowDown").handle(exchange);
            }));
    long began = System.nanoTime();

    assertFails(ErrorCode.UNAVAILABLE, "SlowDown", () -> busy.get("key"));
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(longest);
  }

  @Test
  void aConditionalPutIsRepeatedAfterAConflict() {
    script.addAll(List.of(error(409, "ConditionalRequestConflict"), reply(200, "")));

    assertThat(store.putIfAbsent("key", bytes("x"))).isTrue();
    assertThat(verbs).containsExactly("PUT", "PUT");
  }

  @Test
  void aConditionalPutRecognisesItsOwnEarlierAttempt() {
    script.addAll(List.of(error(500, "InternalError"), error(412, "PreconditionFailed")));
    script.add(exchange -> {
      exchange.getResponseHeaders().add(CREATOR, creator);
      reply(200, "x").handle(exchange);
    });

    assertThat(store.putIfAbsent("key", bytes("x"))).isTrue();
  }

  @Test
  @Timeout(15)
  void aSmallRequestThatGetsNoAnswerIsRepeatedAndKnowsItsOwnObject() {
    CompletableFuture<Boolean> repeated = new CompletableFuture<>();
    script.add(_ -> repeated.join());
    script.add(error(412, "PreconditionFailed"));
    script.add(exchange -> {
      repeated.complete(true);
      exchange.getResponseHeaders().add(CREATOR, creator);
      reply(200, "x").handle(exchange);
    });

    assertThat(store.putIfAbsent("key", bytes("x"))).isTrue();
  }

  @Test
  void anUnfinishedUploadHasItsAgeAndMayEndBeforeItIsAborted() {
    script.add(
        reply(
            200,
            "<ListMultipartUploadsResult>"
                + "<Upload><Key>data/old</Key><UploadId>u</UploadId>"
                + "<Initiated>1970-01-01T00:00:00Z</Initiated></Upload>"
                + "</ListMultipartUploadsResult>"));
    script.add(error(404, "NoSuchUpload"));

    List<ObjectStore.Unfinished> found = store.unfinished("data/");
    found.forEach(store::abort);

    assertThat(found).containsExactly(new ObjectStore.Unfinished("data/old", "u", Instant.EPOCH));
    assertThat(verbs).containsExactly("GET", "DELETE");
  }

  @Test
  void aFailingLocalDiskIsNotBlamedOnTheServer(@TempDir Path dir) {
    script.add(reply(206, "abcd"));

    assertFails(ErrorCode.UNAVAILABLE, "This node's disk", () -> store.download("key", 0, 4, dir));
  }

  @Test
  void aServerThatIgnoresTheConditionIsNotUsedForIt() {
    ignoresConditions = true;
    script.add(reply(200, ""));

    assertFails(ErrorCode.UNAVAILABLE, "If-None-Match", () -> store.putIfAbsent("key", bytes("x")));
    assertThat(verbs).isEmpty();
    assertThat(probes).isEmpty();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadThatTheServerStopsReadingIsGivenUp() throws IOException {
    try (var deaf = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      var location = S3Location.parse("s3://b?endpoint=http://127.0.0.1:" + deaf.getLocalPort());
      var stalled =
          new S3ObjectStore(
              location,
              SeaweedFs.CREDENTIALS,
              new S3Deadlines(Duration.ofMillis(300), Long.MAX_VALUE));

      assertFails(ErrorCode.UNAVAILABLE, "timeout", () -> stalled.put("key", new byte[16 << 20]));
    }
  }

  /** N3101. Its bytes alone would allow it days. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aDownloadThatIsFarSlowerThanThoseBeforeIsSentAgain(@TempDir Path dir) {
    String body = "x".repeat(300_000);
    script.add(reply(206, body));
    var location =
        S3Location.parse("s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
    var patient = new S3ObjectStore(location, SeaweedFs.CREDENTIALS, new S3Deadlines(SHORT, 1));

    patient.download("key", 0, body.length(), dir.resolve("first"));
    // A first try may end before it reaches the server, and a second always begins after this.
    long recoversAt = System.nanoTime() + SHORT.toNanos();
    HttpHandler stalling =
        exchange -> {
          if (System.nanoTime() - recoversAt >= 0) {
            reply(206, body).handle(exchange);
            return;
          }
          exchange.sendResponseHeaders(206, body.length());
          while (true) {
            exchange.getResponseBody().write('y');
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(SHORT.toNanos());
          }
        };
    script.addAll(List.of(stalling, stalling));
    patient.download("key", 0, body.length(), dir.resolve("second"));

    assertThat(dir.resolve("second")).hasContent(body);
  }

  /** A backfill does without a listing that is forbidden, but not without one in an outage. */
  @Test
  void aCallThatTheLakeDoesNotOfferIsNoOutage() {
    script.addAll(Collections.nCopies(4, error(501, "NotImplemented")));
    var location =
        S3Location.parse("s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
    var calls = new S3Calls(location, SeaweedFs.CREDENTIALS, S3Deadlines.USUAL);

    assertFails(
        ErrorCode.FORBIDDEN, "NotImplemented", () -> new S3LakeFolder(calls, "", true).drafts());
  }

  @Test
  void aMissingBucketIsNotAMissingObject() {
    script.add(error(404, "NoSuchBucket"));

    assertFails(ErrorCode.UNAVAILABLE, "NoSuchBucket", () -> store.get("key"));
  }

  @Test
  void anErrorInsideA200FailsAndAbortsAnUploadInParts(@TempDir Path dir) throws IOException {
    Path file = Files.write(dir.resolve("file"), new byte[(int) S3ObjectStore.PART_BYTES + 1]);
    script.add(
        reply(
            200,
            "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"));
    script.addAll(
        List.of(reply(200, ""), reply(200, ""), error(200, "InvalidPart"), reply(204, "")));

    try (FileChannel open = FileChannel.open(file)) {
      assertFails(ErrorCode.UNAVAILABLE, "InvalidPart", () -> store.put("key", open));
    }
    assertThat(verbs).containsExactly("POST", "PUT", "PUT", "POST", "DELETE");
  }

  @Test
  void readsLocationsAndRefusesSecretsInThem() {
    assertThat(S3Location.parse("s3://b/x/y/?region=r&endpoint=http://127.0.0.1:1"))
        .isEqualTo(new S3Location("b", "x/y/", "r", URI.create("http://127.0.0.1:1")));
    for (String location :
        List.of("s3://key:hush@b", "s3://b?secret=hush", "s3:///x", "s3://b?endpoint=x")) {
      assertFails(ErrorCode.BAD_INPUT, "s3://BUCKET", () -> S3Location.parse(location));
    }
  }

  private static HttpHandler error(int status, String code) {
    return reply(status, "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>");
  }

  private static HttpHandler reply(int status, String body) {
    return exchange -> {
      exchange.getResponseHeaders().add("ETag", "tag");
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      if (!body.isEmpty()) {
        exchange.getResponseBody().write(bytes(body));
      }
    };
  }
}
