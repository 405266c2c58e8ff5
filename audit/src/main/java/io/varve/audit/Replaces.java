package io.varve.audit;

import static io.varve.audit.Events.HOUR;
import static java.util.stream.Collectors.joining;

import io.varve.audit.History.Mode;
import io.varve.audit.History.Replace;
import io.varve.audit.Node.Reply;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The clients that replace hours. Each backfill sets gen to a number of its own. */
final class Replaces {
  private static final int PARTS = 4;

  final LongAdder upgraded = new LongAdder();
  final LongAdder carried = new LongAdder();
  final LongAdder undone = new LongAdder();
  final LongAdder retried = new LongAdder();
  private final Session session;
  private final Queries queries;
  private final boolean updates;
  private final AtomicInteger numbers = new AtomicInteger();
  private volatile long currentHourDue;

  /** With {@code updates}, jobs backfill by UPDATE, and otherwise by REPLACE. */
  Replaces(Session session, Queries queries, boolean updates) {
    this.updates = updates;
    this.session = session;
    this.queries = queries;
  }

  /** Starts the next job on the current hour now, so that a fault will meet it. */
  void hurry() {
    currentHourDue = 0;
    Tasks.sleep(1000);
  }

  /** Backfills and compacts the hour that most rows go to, in turn. */
  void currentHour() {
    for (int turn = 0; ; turn++) {
      currentHourDue = Tasks.now() + 30_000;
      Tasks.await(() -> !session.loading || Tasks.now() > currentHourDue);
      if (!session.loading) {
        return;
      }
      long hour = Events.floor(session.eventTime(), HOUR);
      job(hour, hour + HOUR, turn % 2 == 0);
    }
  }

  /** Backfills or compacts hours that are getting late rows, or older ones. */
  void earlierHours() {
    Random random = new Random(session.events.seed() + 1000);
    while (rest(3000)) {
      long end =
          Events.floor(Events.START, HOUR) - random.nextInt(random.nextInt(4) == 0 ? 90 : 4) * HOUR;
      job(end - random.nextInt(1, 4) * HOUR, end, random.nextInt(3) > 0);
    }
  }

  /** Uploads such hours again from their source, cut at the lock's positions. */
  void fromOutside() {
    Random random = new Random(session.events.seed() + 2000);
    while (rest(5000)) {
      long end = Events.floor(Events.START, HOUR) - random.nextInt(1, 5) * HOUR;
      upload(end - random.nextInt(1, 4) * HOUR, end, random.nextInt(6) == 0);
    }
  }

  private boolean rest(long millis) {
    Tasks.sleep(millis);
    return session.loading;
  }

  private void job(long from, long to, boolean backfill) {
    int number = numbers.incrementAndGet();
    String sql =
        (updates
                ? "UPDATE %3$s SET gen = %2$d WHERE %1$s"
                : """
                REPLACE INTO %3$s OVERWRITE WHERE %1$s
                SELECT __time, lane, n, advertiser, campaign, country, spend, %2$d AS gen FROM %3$s WHERE %1$s
                """)
            .formatted(Question.window(from, to), number, session.table);
    String path = backfill ? "/v1/sql/task" : session.path + "/compact";
    var request =
        Map.of(
            backfill ? "query" : "interval",
            backfill ? sql : interval(from, to),
            "requestId",
            session.table + number);
    long asked = Tasks.now();
    Reply started = session.write(path, request, "200");
    Reply again = session.write(path, request, "200");
    session.history.observe(
        Promise.RETRIES_AND_CONFLICTS,
        started.json().path("job").equals(again.json().path("job")),
        started.body() + " and " + again.body() + " share a requestId");
    session
        .job(started)
        .ifPresent(job -> {
          upgraded.add(job.path("upgraded").asLong());
          carried.add(job.path("carried").asLong());
          retried.add(job.path("attempts").asLong() - 1);
          session.history.replaces.add(
              new Replace(
                  backfill ? number : 0,
                  from,
                  to,
                  asked,
                  job.path("lockCommit").asLong(),
                  job.path("lockCommit").asLong(),
                  positions(job),
                  job.path("commit").asLong(),
                  backfill && number % 3 == 0
                      ? undo(job.path("commit").asLong())
                      : Long.MAX_VALUE));
        });
  }

  /** Gives merges time to run, and then the undo's commit, unless another replace came between. */
  private long undo(long commit) {
    Tasks.sleep(2000);
    long undoneAt = session.undo(commit, "200", "409");
    undone.add(undoneAt == Long.MAX_VALUE ? 0 : 1);
    return undoneAt;
  }

  /** Names a snapshot, and reads it while the hours that it holds are replaced and merged. */
  void snapshot() {
    Reply named = null;
    while (rest(2000)) {
      if (named == null || named.status() != 200) {
        named = session.cluster.router().send("PUT", "/v1/snapshots/" + session.table, Map.of());
      } else {
        queries.ask(
            session.cluster.router(),
            Question.CENSUS,
            Mode.LOCKED,
            Map.of("snapshot", session.table),
            named.json().path("commit").asLong());
      }
    }
  }

  private void upload(long from, long to, boolean abandon) {
    int gen = numbers.incrementAndGet();
    long asked = Tasks.now();
    // A lock whose answer was lost holds up others until its lease ends.
    var request = Map.of("interval", interval(from, to), "leaseSeconds", 25);
    JsonNode lock = session.write(session.path + "/replaces", request, "200", "409").json();
    if (lock.isMissingNode()) {
      return;
    }
    long id = lock.path("id").asLong();
    long cut = lock.path("commit").asLong();
    long[] positions = positions(lock);
    String path = "/v1/replaces/" + id;
    session.history.lockedRows.put(id, positions);
    queries.ask(
        session.cluster.router(),
        new Question(Question.ANY, from, to, Question.Grain.HOURS, Question.By.LANE, Question.ANY),
        Mode.LOCKED,
        Map.of("replace", id),
        id);
    List<Integer> parts = IntStream.range(0, PARTS).boxed().toList();
    Tasks.together(
        parts,
        part -> {
          String rows = source(from, to, positions, part, gen);
          session.write(path + "/data?part=" + part, rows, "200");
          if (part == 0) {
            session.write(path + "/data?part=0", rows, "200 duplicate");
          }
        });
    session.write(path + "/commit", Map.of("parts", PARTS + 1), "409");
    if (abandon) {
      session.insist("DELETE", path, Map.of());
      session.write(path + "/commit", Map.of("parts", PARTS), "409", "404");
      session.history.replaces.add(new Replace(0, from, to, asked, cut, id, positions, id));
      return;
    }
    // The commit waits for a copy of a part that a dead node was still receiving.
    Tasks.await(() ->
        session.write(path + "/commit", Map.of("parts", PARTS), "200", "409").status() == 200);
    Reply again = session.write(path + "/commit", Map.of("parts", PARTS), "200");
    session.history.observe(
        Promise.REPLACES_SUCCEED, again.status() == 200, "replace " + id + " " + again);
    if (again.status() == 200) {
      session.history.replaces.add(
          new Replace(
              gen, from, to, asked, cut, id, positions, again.json().path("commit").asLong()));
    }
  }

  private String source(long from, long to, long[] positions, int part, int gen) {
    Events events = session.events;
    return IntStream.range(0, events.lanes())
        .filter(lane -> lane % PARTS == part)
        .boxed()
        .flatMap(lane ->
            IntStream.range(0, (int) positions[lane])
                .filter(n -> from <= events.time(lane, n) && events.time(lane, n) < to)
                .mapToObj(n -> events.csv(lane, n, gen)))
        .collect(joining("", Events.CSV_HEADER, ""));
  }

  private long[] positions(JsonNode holder) {
    Events events = session.events;
    JsonNode positions = holder.path("positions");
    return IntStream.range(0, events.lanes())
        .mapToLong(lane -> {
          JsonNode source =
              lane < events.partitions()
                  ? positions.path("streams").path("live")
                  : positions.path("producers");
          return source.path(String.valueOf(lane)).asLong(0) * events.batch(lane);
        })
        .toArray();
  }

  private static String interval(long from, long to) {
    return Instant.ofEpochMilli(from) + "/" + Instant.ofEpochMilli(to);
  }
}
