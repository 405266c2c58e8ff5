package io.varve.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Tenant;
import io.varve.http.RawClient.Reply;
import io.varve.known.KnownBug;
import io.varve.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HttpServerTest {
  private static final int MAX = RequestBody.MAX_BYTES;
  private static final String READER = "reader-0123456789";
  private static final String WRITER = "writer-0123456789";
  private static final int HEADS = 40;
  private static final String CONTINUE = "Expect: 100-continue";

  record Order(String item, List<Integer> counts) {}

  private final Transport transport = new Transport(1);
  private final HttpRoutes routes = new HttpRoutes();
  private final CompletableFuture<HttpRequest> held = new CompletableFuture<>();
  private final CompletableFuture<HttpResponse> release = new CompletableFuture<>();
  private HttpServer server;
  private RawClient client;

  @BeforeEach
  void start() throws IOException {
    routes.add("GET", "/things/{id}?q", Access.READ, r -> text(r.path("id") + " " + r.query("q")));
    routes.add("POST", "/hash", Access.WRITE, r -> text("" + Arrays.hashCode(r.body())));
    routes.add("POST", "/order", Access.WRITE, r -> text(r.json(Order.class).item()));
    routes.add("DELETE", "/things?through", Access.WRITE, r -> text("" + r.query("through")));
    routes.add("GET", "/open", Access.OPEN, _ -> text("hello"));
    routes.add(
        "POST",
        "/hold",
        Access.WRITE,
        request -> {
          held.complete(request);
          return release;
        });
    routes.markComplete();
    server = serve(routes, Tokens.NONE);
    client = new RawClient(server.port());
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    transport.close();
  }

  @Test
  void routesAndDecodesOnOneConnection() throws IOException {
    assertThat(client.ask("GET /things/a%2Fb+%C3%A9?q=1+2", "").body()).isEqualTo("a/b+é 1 2");
    assertThat(client.ask("GET /things/x/", "").body()).isEqualTo("x null");
    assertThat(client.ask("GET /nothing", "").body())
        .isEqualTo(
            "{\"error\":\"NOT_FOUND\",\"errorMessage\":\"This node has no endpoint /nothing\"}");
    assertThat(client.ask("PUT /hash", "ignored").status()).isEqualTo(405);
    assertThat(client.ask("GET /things/%zz", "").status()).isEqualTo(400);
    assertThat(client.ask("GET /things/caf%E9", "").body()).contains("not UTF-8");
    assertThat(client.ask("GET /things/x?q=caf%E9", "").body()).contains("not UTF-8");
    assertThat(client.ask("GET /things/x?q=1&q=2", "").status()).isEqualTo(400);
    assertThat(client.ask("GET /open", "", "Connection: close").body()).isEqualTo("hello");
    assertThat(client.closedByServer()).isTrue();
  }

  @Test
  void aWriteRefusesUrlParametersThatItWouldIgnore() throws IOException {
    assertThat(client.ask("DELETE /things?through=5", "").body()).isEqualTo("5");
    assertThat(client.ask("DELETE /things?thru=5", "").body())
        .contains("BAD_INPUT", "[thru]", "[through]");
    assertThat(client.ask("POST /hash?dryRun=true", "x").status()).isEqualTo(400);
    assertThat(client.ask("GET /things/x?pretty", "").status()).isEqualTo(200);
  }

  @Test
  void aNodeThatIsStartingDoesNotClaimThatAPathIsUnknown() throws IOException {
    try (var early = new RawClient(serve(new HttpRoutes(), Tokens.NONE).port())) {
      assertThat(early.ask("GET /v1/status", "").status()).isEqualTo(503);
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    client.head("POST /hold", 0);
    for (int i = 0; i < 1000; i++) {
      client.head(i % 2 == 0 ? "GET /things/" + i : "GET /nothing", 0);
    }
    held.join();
    release.complete(HttpResponse.text(200, "first"));

    assertThat(client.reply().body()).isEqualTo("first");
    for (int i = 0; i < 1000; i += 2) {
      assertThat(client.reply().body()).isEqualTo(i + " null");
      assertThat(client.reply().status()).isEqualTo(404);
    }
  }

  @Test
  void aFloodOnManyNewConnectionsIsRefusedUnreadAfterOneRefusalEach() throws IOException {
    routes.shedWith("/flood", () -> HttpResponse.text(429, "unread"));
    routes.add(
        "GET",
        "/flood",
        Access.OPEN,
        _ -> {
          LockSupport.parkNanos(2_000_000);
          return CompletableFuture.completedFuture(HttpResponse.text(429, "read"));
        });
    Semaphore stalled = new Semaphore(0);
    Semaphore allSent = new Semaphore(0);
    routes.add(
        "GET",
        "/stall",
        Access.OPEN,
        _ -> {
          stalled.release();
          allSent.acquireUninterruptibly();
          return CompletableFuture.completedFuture(HttpResponse.text(200, ""));
        });
    List<RawClient> crowd = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      crowd.add(new RawClient(server.port()));
      assertThat(crowd.getLast().ask("GET /flood", "").body()).isEqualTo("read");
    }

    List<String> bodies = new ArrayList<>();
    // A refusal is remembered for a second, which a pause of this process can outlast.
    for (int round = 0; round < 3 && !bodies.contains("unread"); round++) {
      client.head("GET /stall", 0);
      stalled.acquireUninterruptibly();
      for (RawClient each : crowd) {
        each.head("GET /flood", 0);
      }
      allSent.release();
      client.reply();
      for (RawClient each : crowd) {
        bodies.add(each.reply().body());
      }
    }

    for (RawClient each : crowd) {
      each.close();
    }
    assertThat(bodies).contains("read", "unread");
  }

  @Test
  void aThreadWithTooManyRequestsRefusesThoseOfNewConnectionsUnread() throws IOException {
    routes.shedWith("/hash", () -> HttpResponse.text(429, "busy"));
    routes.add(
        "GET",
        "/stall",
        Access.OPEN,
        request -> {
          held.complete(request);
          return CompletableFuture.completedFuture(release.join());
        });
    List<RawClient> crowd = new ArrayList<>();
    for (int i = 0; i < 1_200; i++) {
      crowd.add(new RawClient(server.port()));
      assertThat(crowd.getLast().ask("POST /hash", "a").status()).isEqualTo(200);
    }
    RawClient regular = new RawClient(server.port());
    regular.ask("POST /hash", "a");
    regular.ask("POST /hash", "a");
    client.head("GET /stall", 0);
    held.join();
    for (RawClient each : crowd) {
      each.head("POST /hash", 1).send("a");
    }
    regular.head("POST /hash", 1).send("a");
    release.complete(HttpResponse.text(200, ""));

    assertThat(regular.reply().status()).isEqualTo(200);
    regular.close();
    List<RawClient.Reply> replies = new ArrayList<>();
    for (RawClient each : crowd) {
      replies.add(each.reply());
    }
    assertThat(replies)
        .filteredOn(reply -> reply.status() != 200)
        .isNotEmpty()
        .hasSizeLessThan(1_150)
        .allMatch(reply -> reply.status() == 429 && reply.body().equals("busy"));
    for (RawClient each : crowd) {
      assertThat(each.ask("POST /hash", "a").body()).isEqualTo("128");
      each.close();
    }
  }

  @Test
  void takesTheLargestBodyAndRefusesOneByteMore() throws IOException {
    byte[] body = new byte[MAX];
    new Random(1).nextBytes(body);

    assertThat(client.head("POST /hash", MAX + 1).send(body).send("x").reply().status())
        .isEqualTo(413);
    assertThat(client.head("POST /hash", MAX).send(body).reply().body())
        .isEqualTo("" + Arrays.hashCode(body));
  }

  @Test
  void chunkedBodiesAreJoinedAndLimitedToo() throws IOException {
    String head = "POST /hash HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
    String tooLarge = Integer.toHexString(MAX + 1) + "\r\n";

    client.send(head + tooLarge).send(new byte[MAX + 1]).send("\r\n0\r\n\r\n");
    assertThat(client.reply().status()).isEqualTo(413);
    client.send(head + "2\r\nab\r\n1\r\nc\r\n4\r\ndefg\r\n0\r\n\r\n");
    assertThat(client.reply().body()).isEqualTo("" + Arrays.hashCode("abcdefg".getBytes(UTF_8)));
  }

  @Test
  void aClientThatAsksFirstIsToldBeforeItSends() throws IOException {
    assertThat(client.head("POST /hash", 2, "Expect: 100-continue").reply().status())
        .isEqualTo(100);
    assertThat(client.send("ab").reply().status()).isEqualTo(200);
    assertThat(client.head("POST /hash", MAX + 1, "Expect: 100-continue").reply().status())
        .isEqualTo(413);
    assertThat(client.closedByServer()).isTrue();
  }

  @Test
  void uploadsPastTheBudgetGet429WhileSmallRequestsGoOn() throws IOException {
    client.head("POST /hold", MAX).send(new byte[MAX]);
    held.join();

    try (var other = new RawClient(server.port())) {
      String upload = "x".repeat(100_000);
      Reply refused = other.ask("POST /hash", upload);
      assertThat(refused.status()).isEqualTo(429);
      assertThat(refused.headers()).containsKey("retry-after");
      assertThat(other.ask("POST /hash", "a query").status()).isEqualTo(200);

      release.complete(HttpResponse.text(200, ""));
      client.reply();
      assertThat(other.ask("POST /hash", upload).status()).isEqualTo(200);
    }
  }

  @Test
  void aCallerWithoutATokenCannotReserveRoomForABody() throws IOException {
    int port = serve(routes, Tokens.of(Map.of(Access.WRITE, List.of(WRITER)))).port();
    try (var stranger = new RawClient(port);
        var writer = new RawClient(port)) {
      assertThat(stranger.head("GET /open", MAX, CONTINUE).reply().status()).isEqualTo(413);
      assertThat(writer.ask("POST /hash", "x".repeat(100_000), bearer(WRITER)).status())
          .isEqualTo(200);
    }
  }

  @Test
  void unfinishedHeadsWithoutATokenAreBounded() throws IOException {
    assertThat(unfinishedHeadsHeld()).as("heads held").isLessThan(HEADS);
  }

  @Test
  @KnownBug(id = "N4357", failsWith = "heads held")
  void soAreThoseOfATenant() throws IOException {
    assertThat(unfinishedHeadsHeld(bearer(READER))).as("heads held").isLessThan(HEADS);
  }

  /** Each takes most of a megabyte once it is decoded, and together they pass a tenant's share. */
  private int unfinishedHeadsHeld(String... credentials) throws IOException {
    int port = serve(routes, tenantAndWriter()).port();
    List<RawClient> crowd = new ArrayList<>();
    try (var witness = new RawClient(port)) {
      for (int i = 0; i < HEADS; i++) {
        crowd.add(new RawClient(port));
        crowd.getLast().ask("GET /open", "", credentials);
        crowd.getLast().send("GET /open HTTP/1.1\r\n" + "a:b\r\n".repeat(6_000));
      }
      assertThat(witness.ask("POST /hash", "x".repeat(MAX / 2), bearer(WRITER)).status())
          .isEqualTo(200);
    }
    int answered = 0;
    for (RawClient each : crowd) {
      try (each) {
        answered += each.send("\r\n").reply().status() == 200 ? 1 : 0;
      } catch (IOException _) {
        // The server has closed it.
      }
    }
    return answered;
  }

  @Test
  void aLargeUploadWithAWrongTokenIsToldSo() throws IOException {
    try (var stranger = new RawClient(serve(routes, tenantAndWriter()).port())) {
      assertThat(stranger.ask("POST /hash", "{}\n".repeat(2 << 20), bearer("wrong")).status())
          .isEqualTo(401);
    }
  }

  @Test
  void aTenantsStalledBodiesLeaveRoomForAppends() throws IOException {
    routes.add("POST", "/query", Access.TENANT, _ -> text(""));
    int port = serve(routes, tenantAndWriter()).port();
    List<RawClient> stalled = new ArrayList<>();
    for (int size = MAX; size > 16 << 10; ) {
      stalled.add(new RawClient(port).head("POST /query", size, bearer(READER), CONTINUE));
      size /= stalled.getLast().reply().status() == 100 ? 1 : 2;
    }

    try (var writer = new RawClient(port)) {
      assertThat(writer.ask("POST /hash", "x".repeat(MAX / 2), bearer(WRITER)).status())
          .isEqualTo(200);
    }
    for (RawClient each : stalled) {
      each.close();
    }
  }

  @Test
  void aTenantsUnreadAnswersLeaveRoomForOthers() throws Exception {
    ByteBuf large = Unpooled.directBuffer(MAX).writerIndex(MAX);
    Semaphore asked = new Semaphore(0);
    routes.add(
        "GET",
        "/large",
        Access.TENANT,
        _ -> {
          asked.release();
          return completedFuture(new HttpResponse(200, "a/b", Map.of(), large.retainedDuplicate()));
        });
    int port = serve(routes, tenantAndWriter()).port();
    List<RawClient> slow = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      slow.add(new RawClient(port).head("GET /large", 0, bearer(READER)));
      asked.acquire();
    }

    try (var other = new RawClient(port)) {
      assertThat(other.ask("GET /large", "", bearer(READER)).status()).isEqualTo(429);
      assertThat(other.ask("GET /large", "", bearer(WRITER)).status()).isEqualTo(200);
    }
    for (RawClient each : slow) {
      each.close();
    }
  }

  private static Tokens tenantAndWriter() {
    return new Tokens.Builder()
        .add(new Grant("acme", Access.TENANT, new Tenant("acme", Map.of())), List.of(READER))
        .add(Access.WRITE, List.of(WRITER))
        .build();
  }

  private static String bearer(String token) {
    return "Authorization: Bearer " + token;
  }

  @Test
  void anUploadThatBreaksOffIsAbandonedAndFreesItsBudget() throws IOException {
    routes.addUpload(
        "POST",
        "/upload",
        Access.WRITE,
        head -> {
          held.complete(head);
          return _ -> text("whole");
        });
    client.head("POST /upload", MAX).send("a start");
    HttpRequest head = held.join();

    client.close();
    head.abandoned().join();

    try (var other = new RawClient(server.port())) {
      assertThat(other.ask("POST /upload", "x".repeat(100_000)).body()).isEqualTo("whole");
    }
  }

  @Test
  void aHandlerLearnsThatItsClientLeft() throws IOException {
    client.head("POST /hold", 0);
    CompletableFuture<Void> abandoned = held.join().abandoned();
    assertThat(abandoned).isNotDone();

    client.close();

    assertThat(abandoned.join()).isNull();
  }

  @Test
  void stoppingAnswersTheRequestUnderWay() throws IOException {
    client.head("POST /hold", 0);
    held.join();
    try (var idle = new RawClient(server.port())) {
      idle.ask("GET /open", "");
      var stopped = CompletableFuture.runAsync(server::close, Thread::startVirtualThread);
      assertThat(idle.closedByServer()).isTrue();

      release.complete(HttpResponse.text(200, "done"));

      assertThat(client.reply().body()).isEqualTo("done");
      assertThat(client.closedByServer()).isTrue();
      stopped.join();
    }
  }

  @Test
  void whatIsNotHttpGetsAnErrorAndAClose() throws IOException {
    assertThat(client.send("POST /hash HTTP/1.1\r\nContent-Length: many\r\n\r\n").reply().status())
        .isEqualTo(400);
    assertThat(client.closedByServer()).isTrue();
  }

  @Test
  void badJsonIsDescribedWithoutQuotingValues() throws IOException {
    assertThat(client.ask("POST /order", "{\"item\": hush}").body())
        .contains("Malformed JSON at line 1")
        .doesNotContain("hush");
    assertThat(client.ask("POST /order", "{\"itme\": 1}").body())
        .contains("Unknown field 'itme'", "counts, item");
    assertThat(client.ask("POST /order", "{\"counts\": [1, 2.5]}").body())
        .contains("'counts[1]' must be a whole number");
    assertThat(client.ask("POST /order", "{\"item\": \"a\", \"item\": \"b\"}").body())
        .contains("twice");
    assertThat(client.ask("POST /order", "[]").body()).contains("must be an object");
    assertThat(client.ask("POST /order", "{} {}").status()).isEqualTo(400);
  }

  @Test
  void largeResponsesAreRefusedWhileTooManyAreUnread() throws Exception {
    ByteBuf large = Unpooled.directBuffer(MAX).writerIndex(MAX);
    Semaphore asked = new Semaphore(0);
    routes.add(
        "GET",
        "/large",
        Access.READ,
        _ -> {
          asked.release();
          return completedFuture(new HttpResponse(200, "a/b", Map.of(), large.retainedDuplicate()));
        });
    List<RawClient> slow = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      slow.add(new RawClient(server.port()).head("GET /large", 0));
      asked.acquire();
    }

    assertThat(client.ask("GET /large", "").status()).isEqualTo(429);
    assertThat(client.ask("GET /open", "").status()).isEqualTo(200);

    for (RawClient each : slow) {
      each.close();
    }
    while (client.ask("GET /large", "").status() == 429) {
      Thread.onSpinWait(); // Until the server has seen a hang-up.
    }
  }

  @Test
  void aPageFromAnotherSiteCannotPost() throws IOException {
    assertThat(client.ask("POST /hash", "", "Sec-Fetch-Site: cross-site").status()).isEqualTo(403);
    assertThat(client.ask("POST /hash", "", "Sec-Fetch-Site: same-origin").status()).isEqualTo(200);
  }

  @Test
  void tokensGrantTheirLevelAndThoseBelow() throws IOException {
    Tokens tokens = Tokens.of(Map.of(Access.READ, List.of(READER), Access.WRITE, List.of(WRITER)));
    String basic = Base64.getEncoder().encodeToString(("anyone:" + READER).getBytes(UTF_8));

    try (var guarded = new RawClient(serve(routes, tokens).port())) {
      Reply anonymous = guarded.ask("GET /things/1", "");
      assertThat(anonymous.status()).isEqualTo(401);
      assertThat(anonymous.headers()).containsKey("www-authenticate");
      assertThat(guarded.ask("GET /open", "").status()).isEqualTo(200);
      for (String wrong : List.of("Bearer " + READER + "x", "Bearer", "Basic !!", READER)) {
        assertThat(guarded.ask("GET /things/1", "", "Authorization: " + wrong).status())
            .isEqualTo(401);
      }
      assertThat(guarded.ask("GET /things/1", "", "Authorization: Basic " + basic).status())
          .isEqualTo(200);
      assertThat(guarded.ask("GET /things/1", "", "Authorization: bearer " + WRITER).status())
          .isEqualTo(200);
      assertThat(guarded.ask("POST /hash", "x", "Authorization: Bearer " + READER).status())
          .isEqualTo(403);
      assertThat(guarded.ask("POST /hash", "x", "Authorization: Bearer " + WRITER).status())
          .isEqualTo(200);
    }
  }

  private HttpServer serve(HttpRoutes served, Tokens tokens) {
    var options = new HttpServer.Options("127.0.0.1", 0, tokens, null, MAX, 1 << 30);
    return new HttpServer(transport, served, options, new SimpleMeterRegistry());
  }

  private static CompletableFuture<HttpResponse> text(String body) {
    return completedFuture(HttpResponse.text(200, body));
  }
}
