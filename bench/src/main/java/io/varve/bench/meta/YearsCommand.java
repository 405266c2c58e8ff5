package io.varve.bench.meta;

import static io.varve.bench.meta.MetaUser.TABLE;
import static io.varve.bench.meta.MetaUser.request;
import static io.varve.bench.meta.MetadataBench.print;
import static io.varve.bench.meta.MetadataBench.secondsOf;

import io.varve.base.VarveException;
import io.varve.bench.rig.Processes;
import io.varve.cluster.node.Role;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code bin/varve bench years}. */
@CommandLine.Command(
    name = "years",
    description = "Measures commits, heaps and restarts on a timeline of many days, without files.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class YearsCommand implements Callable<Integer> {
  private static final int TASKS = 48;
  private static final int RATE = 200;
  private static final int REPEATS = 3;
  private static final String DRILL_HEAP = "-Xmx2g";

  @Option(names = "--days", description = "Days of history.")
  int days = 400;

  @Option(names = "--replicas", description = "Metadata replicas.")
  int replicas = 3;

  @Option(names = "--seconds", description = "The length of each phase of commits.")
  int seconds = 10;

  @Option(
      names = "--drill",
      description =
          "Make an empty object for each file, and time only verify --quick and restore --to.")
  boolean drill;

  @Option(names = "--in", description = "Where to make the run's folder, which a success deletes.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException {
    if (days < 1 || replicas < 1 || seconds < 1) {
      throw VarveException.badInput("--days, --replicas and --seconds must be at least 1");
    }
    Path dir = Files.createTempDirectory(Files.createDirectories(parent), "varve-years");
    System.out.println("Running in " + dir);
    try (MetaCluster cluster = new MetaCluster(dir, replicas, Map.of())) {
      cluster.start(cluster.names());
      MetaUser writer = cluster.connect(Role.WRITER);
      TableView table = writer.createTable();
      if (drill) {
        Path objects =
            Files.createDirectories(dir.resolve("objects", ObjectKeys.PREFIX)).getParent();
        load(cluster, new LongHistory(writer, table.id(), objects));
        timeCommand(dir, "verify", "--quick");
        timeCommand(dir, "restore", "--to=" + dir.resolve("copy"));
      } else {
        Appends appends = appendsOf(writer);
        appends.run(10 * RATE, Duration.ofSeconds(seconds)); // Warms the JVMs.
        timeCommits("no history", appends);
        load(cluster, new LongHistory(writer, table.id(), null));
        timeCommits(days + " days", appends);
        restart(cluster, writer.meta().latest().join().commit());
      }
    }
    Processes.deleteTree(dir);
    return 0;
  }

  private void load(MetaCluster cluster, LongHistory history) {
    double loading = secondsOf(() -> history.load(days));
    System.out.printf("Loaded %d days in %.0f s: %s%n", days, loading, history);
    System.out.printf("A backup takes %.1f s%n", secondsOf(cluster.admin()::backUp));
  }

  /** Each stream has one task, since a lone writer's would be combined. */
  private Appends appendsOf(MetaUser writer) {
    for (int i = 0; i < TASKS; i++) {
      String name = "stream" + i;
      var spec =
          new StreamSpec(
              name, Map.of("bootstrap.servers", "unused"), "json", 1, StreamSpec.StartAt.EARLIEST);
      long commit = writer.run(new Command.PutStream(request(), TABLE, name, spec));
      Task task = writer.awaitCommit(commit).requireTable(TABLE).tasksOf(name).getFirst();
      writer
          .meta()
          .submit(new Command.StartTask(task.id(), name, List.of(new Command.OffsetRange(0, 0))))
          .join();
    }
    return new Appends(
        writer.meta().latest().join().requireTable(TABLE).tasks().stream()
            .map(task -> new Appends.Committer(writer, task, (long) days * LongHistory.HOURS_A_DAY))
            .toList());
  }

  private static void timeCommand(Path dir, String command, String option) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    long start = System.nanoTime();
    Process process =
        new ProcessBuilder(
                java,
                DRILL_HEAP,
                "-cp",
                System.getProperty("java.class.path"),
                "io.varve.cli.Main",
                command,
                option,
                "--dir=" + dir)
            .inheritIO()
            .start();
    if (process.onExit().join().exitValue() != 0) {
      throw new IllegalStateException(command + " failed");
    }
    System.out.printf(
        "%s takes %.0f s with %s%n", command, (System.nanoTime() - start) / 1e9, DRILL_HEAP);
  }

  private void timeCommits(String history, Appends appends) {
    for (int i = 0; i < REPEATS; i++) {
      print(RATE + " commits/s, " + history, appends.run(RATE, Duration.ofSeconds(seconds)));
    }
  }

  private static void restart(MetaCluster cluster, long commit) {
    for (int i = 0; i < REPEATS; i++) {
      long start = System.nanoTime();
      cluster.startRouterUntilItServes(
          TABLE,
          router ->
              System.out.printf(
                  "A router starts in %.1f s, with a live heap of %,d MiB%n",
                  (System.nanoTime() - start) / 1e9, cluster.liveHeapBytes(router) >> 20));
    }
    String replica = cluster.awaitLeader();
    System.out.printf(
        "The leader has a live heap of %,d MiB%n", cluster.liveHeapBytes(replica) >> 20);
    cluster.kill(replica);
    double restart =
        secondsOf(() -> {
          cluster.start(replica);
          cluster.awaitCommit(replica, commit);
        });
    System.out.printf(
        "It restarts in %.1f s, with %,d MiB%n", restart, cluster.liveHeapBytes(replica) >> 20);
  }
}
