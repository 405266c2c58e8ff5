package io.varve.audit;

import io.varve.audit.History.Mode;
import io.varve.audit.Node.Reply;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A client whose token is limited to some rows of two tables. It sends the very statements that
 * others send for all rows, so a cache that forgot the filter would show.
 */
final class Tenant {
  /** Its account in the ledger, beside account 0. */
  static final int ACCOUNT = 3;

  private static final int ADVERTISER = 7;
  private static final String TOKEN = UUID.randomUUID().toString();

  final Session session;
  private final Traffic views;
  private final Bookkeepers books;

  /** The session records its answers about the ledger. Those about the views go with the others. */
  Tenant(Session session, Traffic views, Bookkeepers books) {
    this.books = books;
    this.session = session;
    this.views = views;
  }

  /** Makes a cluster's credentials, and returns their folder. */
  static Path writeSecrets(Path dir, String adminToken) {
    Path secrets = dir.resolve("secrets");
    Tasks.run(System.getProperty("varve.home") + "/bin/varve", "secrets", secrets.toString());
    Map<String, String> filters =
        Map.of(
            Ledger.TABLE,
            "advertiser IN (0, " + ACCOUNT + ")",
            "views",
            "advertiser = " + ADVERTISER);
    var tenant = Map.of("name", "acme", "tokens", List.of(TOKEN), "tables", filters);
    Node.JSON.writeValue(
        secrets.resolve("tokens.json"),
        Map.of("admin", List.of(adminToken), "named", List.of(tenant)));
    return secrets;
  }

  void read() {
    Queries ledger = new Queries(session);
    Question all = Question.CENSUS;
    Question own =
        new Question(ADVERTISER, all.from(), all.to(), all.grain(), all.by(), all.only());
    for (int turn = 0; session.loading; turn++, Tasks.sleep(200)) {
      Node router = session.cluster.router();
      if (turn % 10 == 0 && !books.snapshots.isEmpty()) {
        var snapshot = books.snapshots.getLast();
        ledger.ask(
            router,
            Ledger.BY_BATCH,
            Ledger.BY_BATCH.sql(Ledger.TABLE),
            TOKEN,
            Mode.LOCKED,
            Map.of("snapshot", snapshot.getKey()),
            snapshot.getValue());
      }
      ledger.ask(
          router,
          Ledger.BY_BATCH,
          Ledger.BY_BATCH.sql(Ledger.TABLE),
          TOKEN,
          Mode.LIVE,
          Map.of(),
          0);
      views.queries.ask(router, own, all.sql(views.session.table), TOKEN, Mode.LIVE, Map.of(), 0);
      expectRefusal(router, "/v1/sql", Map.of("query", all.sql("clicks")));
      expectRefusal(
          router, "/v1/sql/task", Map.of("query", "DELETE FROM ledger WHERE advertiser = 0"));
    }
  }

  private void expectRefusal(Node router, String path, Object body) {
    Reply reply = router.send("POST", path, body, TOKEN);
    session.history.observe(
        Promise.TENANTS_SEE_THEIR_OWN, reply.status() != 200, body + " got " + reply.status());
  }
}
