package io.varve.audit;

import io.varve.audit.History.Answer;
import io.varve.audit.History.Call;
import io.varve.audit.History.Mode;
import io.varve.audit.History.Row;
import io.varve.audit.Node.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The clients that ask, and record every answer. */
final class Queries {
  private static final long FLOOD_GAP_MILLIS = 2;

  private final Session session;

  /** When a query last failed, took a second, or was marked. */
  volatile long lastBlemish;

  Queries(Session session) {
    this.session = session;
  }

  /** Poisson arrivals in an open loop. A fifth are of committed rows. */
  void dashboards(double rate) {
    Random random = new Random(session.events.seed());
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (double due = session.began;
          session.loading;
          due += random.nextExponential() * 1000 / rate) {
        Tasks.sleepUntil((long) due);
        Question question = Question.draw(random, session.eventTime());
        Mode mode = random.nextInt(5) == 0 ? Mode.COMMITTED : Mode.LIVE;

        clients.execute(() -> ask(session.cluster.router(), question, mode, Map.of(), 0));
      }
    }
  }

  /** Far more scans of every row than any store can do, in an open loop. */
  void flood(long millis) {
    long end = Tasks.now() + millis;
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (; Tasks.now() < end; Tasks.sleep(FLOOD_GAP_MILLIS)) {
        Map<String, Object> slowly = Map.of("fastPaths", false);
        clients.execute(
            () -> ask(session.cluster.router(), Question.CENSUS, Mode.FLOOD, slowly, 0));
      }
    }
  }

  /** Counts all committed rows, which tells the checker what each of those commits held. */
  void censuses() {
    for (; session.loading; Tasks.sleep(100)) {
      ask(session.cluster.router(), Question.CENSUS, Mode.COMMITTED, Map.of(), 0);
    }
  }

  /** Reads after a write: through the router that took it, or else with {@code minCommit}. */
  void readBack(Node wrote, int process, long commit) {
    Node router = session.cluster.router();
    boolean same = router.equals(wrote) && !router.out && router.deaths.get() == process;
    Question question = Question.draw(new Random(commit), session.eventTime());
    ask(router, question, Mode.LIVE, same ? Map.of() : Map.of("minCommit", commit), commit);
  }

  /** For {@link Mode#LOCKED}, {@code commit} is the lock's. Otherwise the answer must show it. */
  Answer ask(Node router, Question question, Mode mode, Map<String, Object> settings, long commit) {
    return ask(
        router,
        question,
        question.sql(session.table),
        session.cluster.token,
        mode,
        settings,
        commit);
  }

  /** Sends the statement with the token, and records the result as an answer to the question. */
  Answer ask(
      Node router,
      Question question,
      String sql,
      String token,
      Mode mode,
      Map<String, Object> settings,
      long commit) {
    Map<String, Object> context = new HashMap<>(settings);
    context.putIfAbsent("timeout", 10_000);
    context.put("live", mode.isLive() || mode == Mode.FINAL);
    int process = router.deaths.get();
    long sent = Tasks.now();
    Reply reply =
        router.send(
            "POST",
            "/v1/sql",
            Map.of("query", sql, "resultFormat", "csv", "context", context),
            token);
    boolean answered = reply.status() == 200;
    boolean locked = mode == Mode.LOCKED;
    Call call =
        new Call(
            router.name,
            router.deaths.get() == process ? process : -1,
            sent,
            Tasks.now(),
            locked ? 0 : commit);
    Answer answer =
        new Answer(
            session.table,
            question,
            mode,
            call,
            reply.status(),
            answered ? "" : reply.body(),
            answered && !locked ? Long.parseLong(reply.header("X-Varve-Commit")) : commit,
            reply.stale(),
            reply.partial(),
            reply.ageMillis(),
            answered ? rows(question, reply.body()) : List.of());
    session.history.answers.add(answer);
    if (!answered
        || answer.stale()
        || answer.partial()
        || reply.lagging()
        || call.received() - sent > 1000) {
      lastBlemish = call.received();
    }
    return answer;
  }

  private static List<Row> rows(Question question, String csv) {
    List<Row> rows = new ArrayList<>();
    for (String line : csv.lines().filter(line -> !line.isEmpty()).toList()) {
      String[] cells = line.replace("c", "").split(",", -1);
      int count = cells.length - (question.countsRepeats() ? 4 : 3);
      rows.add(
          new Row(
              question.grain() == Question.Grain.WHOLE ? 0 : Long.parseLong(cells[0]),
              question.by() == Question.By.NOTHING ? 0 : Integer.parseInt(cells[count - 1]),
              Long.parseLong(cells[count]),
              Long.parseLong(cells[count + 1]),
              Long.parseLong(cells[count + 2]),
              question.countsRepeats() ? Long.parseLong(cells[count + 3]) : 0));
    }
    return rows;
  }
}
