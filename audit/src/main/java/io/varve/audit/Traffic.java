package io.varve.audit;

import io.varve.audit.History.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One large table and all its clients: a stream, producers, dashboards and replaces. */
final class Traffic {
  static final JsonNode PROJECTED =
      Node.JSON.readTree(
          """
          {"time": {"field": "ts", "format": "millis"},
           "columns": [{"name": "lane", "type": "long"}, {"name": "n", "type": "long"},
             {"name": "advertiser", "type": "long"}, {"name": "campaign", "type": "long"},
             {"name": "country", "type": "string"}, {"name": "spend", "type": "long"},
             {"name": "gen", "type": "long"}],
           "clusterBy": ["advertiser"],
           "projections": [
             {"granularity": "minute", "dimensions": ["advertiser"], "measures": ["spend", "gen"]},
             {"granularity": "hour", "dimensions": ["advertiser", "campaign"], "measures": ["spend", "gen"]},
             {"granularity": "hour", "dimensions": ["advertiser", "lane"], "measures": ["spend", "gen"]},
             {"granularity": "hour", "dimensions": ["lane"], "measures": ["spend", "gen"]}]}
          """);
  static final JsonNode BARE = ((ObjectNode) PROJECTED.deepCopy()).without("projections");

  final Session session;
  final Queries queries;
  final Replaces replaces;
  private final Appends appends;
  private final double scale;
  private final boolean bare;

  /**
   * @param scale its share of the standard load
   * @param bare whether it has no projections, and is backfilled by UPDATE
   */
  Traffic(Session session, double scale, boolean bare) {
    this.session = session;
    this.scale = scale;
    this.bare = bare;
    queries = new Queries(session);
    appends = new Appends(session, queries);
    replaces = new Replaces(session, queries, bare);
  }

  /** Creates the table and its stream, and loads its history. */
  void prepare(String broker) {
    session.cluster.router().create(session.path, bare ? BARE : PROJECTED);
    session
        .cluster
        .router()
        .create(
            session.path + Appends.STREAM,
            Map.of(
                "topic",
                session.table,
                "consumer",
                Map.of("bootstrap.servers", broker),
                "tasks",
                session.events.partitions()));
    Node router = session.cluster.router();
    for (int seq = 0; seq < Events.HISTORY_BATCHES; seq++) {
      appends.append(session.events.historyLane(), seq, router);
    }
    session.history.observe(
        Promise.RECOVERS, Tasks.await(() -> appends.poll("read", 0)), "the stream does not start");
  }

  List<Runnable> clients(String broker) {
    List<Runnable> clients =
        new ArrayList<>(
            List.of(
                () -> appends.produce(broker),
                appends::watch,
                () -> queries.dashboards(1500 * scale),
                queries::censuses,
                replaces::snapshot));
    IntStream.range(session.events.partitions(), session.events.historyLane())
        .forEach(lane -> clients.add(() -> appends.push(lane)));
    return clients;
  }

  List<Runnable> correctors() {
    return List.of(replaces::currentHour, replaces::earlierHours, replaces::fromOutside);
  }

  long streamed() {
    return appends.produced();
  }

  /** Whether its clients are being served without a blemish. */
  boolean isServed() {
    return Tasks.now() - queries.lastBlemish > 1000 && appends.poll("read", 1);
  }

  /** Notes whether the load, which has stopped, kept its rates and was all committed. */
  void finish(double seconds) {
    History history = session.history;
    double eventRate = appends.produced() / seconds;
    double queryRate =
        history.answers.stream().filter(answer -> answer.mode() != Mode.FLOOD).count() / seconds;
    String volume =
        "%s: %.0f s of %.0f events and %.0f queries a second; %d replaces upgraded %s segments and carried %s; %s jobs restarted, %s undone"
            .formatted(
                session.table,
                seconds,
                eventRate,
                queryRate,
                history.replaces.size(),
                replaces.upgraded,
                replaces.carried,
                replaces.retried,
                replaces.undone);
    Tasks.say(volume);
    history.observe(
        Promise.COVERAGE, Math.min(eventRate / 300_000, queryRate / 1500) > 0.95 * scale, volume);
    history.observe(
        Promise.COVERAGE, replaces.upgraded.sum() > 0 && replaces.carried.sum() > 0, volume);
    history.observe(
        Promise.RECOVERS, Tasks.await(() -> appends.poll("committed", 0)), "rows stay uncommitted");
  }

  /** Counts everything, with and without fast paths. */
  void settle() {
    List<Node> routers = session.cluster.withRole("router");
    Tasks.together(
        routers,
        router ->
            queries.ask(
                router,
                Question.CENSUS,
                Mode.FINAL,
                Map.of("fastPaths", router.equals(routers.getFirst()), "timeout", 60_000),
                0));
  }
}
