package io.varve.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.ExportRequest;
import io.varve.input.BackfillGuards;
import io.varve.input.DataFiles;
import io.varve.objects.MemoryLake;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A user who loads files of the lake, and exports the table to it. */
final class LakeUser {
  private static final String QUERY = "SELECT __time, id, rev FROM t";

  private final Cluster cluster;
  private final World world;
  private final Map<Long, String> exports = new TreeMap<>();
  private int folders;

  LakeUser(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  static boolean isIn(World world) {
    return world.seed >> Long.numberOfTrailingZeros(Simulation.FIRST_LAKE_SEED) == 1;
  }

  void act() {
    if (world.chance(0.5)) {
      load();
    } else {
      export();
    }
  }

  private void load() {
    int source = Row.FIRST_LOAD + folders++;
    List<String> files =
        Stream.generate(() ->
                Stream.generate(
                        () -> cluster.ledger.send(source, 0, world.between(0, Table.HOURS - 1)))
                    .limit(world.between(1, 6))
                    .collect(Collectors.joining("\n")))
            .limit(world.between(1, 8))
            // Repeats could give a file the bytes of an earlier load's, and it would be skipped.
            .map(rows -> rows + " ".repeat(folders))
            .toList();
    submit(
        cluster,
        cluster.ledger.intendLoad(source),
        reading(cluster, "load" + source, files, Interval.NONE, 0),
        _ -> {});
  }

  /** Writes the files, and gives the job that reads them. */
  static JobSpec reading(
      Cluster cluster, String uri, List<String> files, Interval interval, long replace) {
    MemoryLake.Folder folder = cluster.lake.open(uri);
    for (int i = 0; i < files.size(); i++) {
      folder.put(i + ".json", files.get(i).getBytes(UTF_8));
    }
    var request =
        new BackfillRequest(
            uri,
            folder.list(files.size()),
            0,
            true,
            null,
            new BackfillGuards.Allowed(
                true,
                ColumnUser.isIn(cluster.world)
                    ? Set.of("k", "tag", "k_", "tag_")
                    : Set.of("k", "tag")),
            false,
            null,
            interval.equals(Interval.NONE)
                ? BackfillRequest.Skips.TAKEN
                : BackfillRequest.Skips.NONE);
    return spec(
        interval.equals(Interval.NONE) ? JobSpec.Kind.LOAD : JobSpec.Kind.BACKFILL,
        request,
        interval,
        replace);
  }

  private void export() {
    String uri = "export" + folders++;
    String sql =
        QUERY + world.oneOf(List.of("", "", " ORDER BY id", " GROUP BY 1, 2, 3 ORDER BY id"));
    var request =
        new ExportRequest(uri, uri, new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0), null);
    submit(
        cluster,
        world.random.nextLong(),
        spec(JobSpec.Kind.EXPORT, request, Interval.NONE, 0),
        outcome -> exports.put(outcome.expect(Outcome.Done.class).commit(), uri));
  }

  private static JobSpec spec(JobSpec.Kind kind, Record request, Interval interval, long replace) {
    return new JobSpec(
        Table.NAME,
        interval,
        Mappers.JSON.writeValueAsString(request),
        null,
        kind,
        JobSpec.Mode.COMMIT,
        null,
        null,
        null,
        List.of(Table.NAME),
        null,
        replace);
  }

  static void submit(Cluster cluster, long request, JobSpec spec, Consumer<Outcome> then) {
    List<String> reads = spec.kind() == JobSpec.Kind.EXPORT ? List.of(Table.NAME) : List.of();
    cluster.clientMetadata.settle(new Command.SubmitJob(request, spec, 0, reads), then);
  }

  /** Long after each export, its folder holds exactly the rows of its commit. */
  void checkExports() {
    List<Job> jobs = cluster.meta.timeline().jobs();
    for (Job job : jobs) {
      // An erasure has an export read the table anew.
      boolean erased =
          jobs.stream()
              .anyMatch(other ->
                  other.erasure() != null
                      && other.commit() > job.lockCommit()
                      && other.commit() < job.lock());
      String uri = exports.get(job.id());
      if (uri != null && job.state() == Job.State.SUCCEEDED && !erased) {
        MemoryLake.Folder folder = cluster.lake.open(uri);
        long commit = Mappers.JSON.readTree(folder.get(DataFiles.MANIFEST)).get("commit").asLong();
        Ledger.Audit audit = cluster.ledger.audit(commit, () -> "export " + job.id());
        folder.parquet(Table.SCHEMA).forEach(rows -> audit.add(rows, Table.ID, Table.REVISION));
        audit.requireCommitted(_ -> true, false);
        world.count(job.attempts() > 1 ? "exports that started again" : "exports");
      }
    }
  }
}
