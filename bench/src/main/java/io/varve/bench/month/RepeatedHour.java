package io.varve.bench.month;

import static io.varve.bench.workload.Layout.HOUR;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.varve.base.Interval;
import io.varve.bench.load.Crew;
import io.varve.bench.meta.MetaUser;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.VirtualObject;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits shifted copies of the first hour of history as all the others. Workers build that hour's
 * rollups and one day's. Those count time from their span's start, so their copies need no change.
 */
public final class RepeatedHour {
  /** Workers roll up no thinner hour. */
  public static final int LEAST_ROWS = 2_000_000;

  private static final long DAY = 24 * HOUR;
  private static final int HOURS_AT_ONCE = 24;
  private static final int DAYS_AT_ONCE = 2;
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private final MetaUser user;
  private final S3Server storage;
  private final String table;
  private final Layout layout;
  private final PrintWriter out;
  private final long startNanos = System.nanoTime();

  /** Where the objects lie that are copied. */
  private Path objects;

  /** A mapping outlives its file, which the cluster may delete. */
  private final Map<FileRef, MemorySegment> mapped = new ConcurrentHashMap<>();

  private RepeatedHour(MetaUser user, S3Server storage, Events events, PrintWriter out) {
    this.user = user;
    this.storage = storage;
    this.out = out;
    objects = storage.folder();
    table = events.workload().table();
    layout = events.layout();
  }

  /**
   * Fills the empty table.
   *
   * @param loadFirst loads and compacts the first hour
   * @param saved a folder that keeps that hour from run to run, if any
   */
  public static void fill(
      LocalCluster cluster,
      S3Server storage,
      Events events,
      Runnable loadFirst,
      @Nullable Path saved,
      PrintWriter out) {
    MetaUser user = MetaUser.of(cluster);
    try {
      user.awaitSession();
      new RepeatedHour(user, storage, events, out).fill(loadFirst, saved);
      user.meta().session().drain().join();
    } finally {
      user.vanish();
    }
  }

  private void fill(Runnable loadFirst, @Nullable Path folder) {
    SavedHour saved = folder == null ? null : SavedHour.in(folder);
    if (saved == null) {
      loadFirst.run();
    } else {
      objects = requireNonNull(folder);
    }
    long start = layout.historyStart();
    StoredRollup ofHour =
        saved != null ? saved.ofHour() : awaitRollup(new Interval(start, start + HOUR));
    List<StoredSegment> originals =
        saved != null
            ? saved.segments()
            : requireNonNull(withTotals().bucket(start)).committed().stream()
                .map(Entry::stored)
                .toList();
    long behind = (start - ofHour.span().start()) / HOUR;
    List<SegmentShifter> segments =
        originals.parallelStream()
            .map(each -> new SegmentShifter(map(each.file()), each.summary(), behind))
            .toList();
    // A day's rollup follows its hours at once, or workers would begin on it.
    Map<Interval, List<Integer>> days =
        IntStream.range(saved == null ? 1 : 0, layout.historyHours())
            .boxed()
            .collect(groupingBy(hours -> Rollups.spanOf(start + hours * HOUR, DAY)));
    Consumer<Integer> copyHour =
        hours -> {
          Interval hour = Rollups.spanOf(start + hours * HOUR, HOUR);
          copy(segments, hours, hour);
          copy(ofHour, hour);
        };
    Interval history = new Interval(start, start + layout.historyHours() * HOUR);
    Interval firstDay = Rollups.spanOf(start + DAY - 1, DAY);
    boolean builds = saved == null && history.encloses(firstDay);
    if (builds) {
      sideBySide(requireNonNull(days.remove(firstDay)), HOURS_AT_ONCE, copyHour);
    }
    StoredRollup ofDay = builds ? awaitRollup(firstDay) : saved == null ? null : saved.ofDay();
    if (builds && folder != null) {
      new SavedHour(originals, ofHour, requireNonNull(ofDay)).save(objects, folder);
    }
    sideBySide(
        days.entrySet(),
        DAYS_AT_ONCE,
        day -> {
          sideBySide(day.getValue(), HOURS_AT_ONCE, copyHour);
          if (ofDay != null && history.encloses(day.getKey())) {
            copy(ofDay, day.getKey());
          }
        });
    say(
        "copied %d segments to each of %d hours"
            .formatted(segments.size(), layout.historyHours() - 1));
  }

  /** Each commit waits for object storage. */
  private static <T> void sideBySide(Collection<T> items, int atOnce, Consumer<T> action) {
    Queue<T> left = new ConcurrentLinkedQueue<>(items);
    try (Crew crew = new Crew()) {
      for (int i = 0; i < atOnce; i++) {
        crew.start(
            "copy", () -> Stream.generate(left::poll).takeWhile(Objects::nonNull).forEach(action));
      }
      crew.finish();
    }
  }

  private StoredRollup awaitRollup(Interval span) {
    long rows = layout.rowsPerHour() * (Rollups.lengthOf(span) / HOUR);
    Processes.await(
        "the rollup of " + span,
        PATIENCE,
        () -> {
          StoredRollup built =
              user.awaitCommit(user.awaitSession())
                  .requireTable(table)
                  .rollups()
                  .builtIndex()
                  .find(span);
          return built != null && built.coveredRows() == rows;
        });
    StoredRollup built = requireNonNull(withTotals().rollups().builtIndex().find(span));
    long bytes = built.files().mapToLong(file -> map(file.file()).byteSize()).sum();
    say("workers rolled %s up into %.1f MB".formatted(span, bytes / 1e6));
    return built;
  }

  private TableView withTotals() {
    return user.backUp().requireTable(table);
  }

  private void copy(List<SegmentShifter> segments, int hours, Interval hour) {
    long lock = user.run(new Command.LockReplace(MetaUser.request(), table, hour, null, PATIENCE));
    List<StoredSegment> copies =
        segments.parallelStream()
            .map(each -> publish(each.object(hours), each.checksum(hours), each.summary(hours)))
            .toList();
    user.meta().submit(new Command.StagePart(lock, 0, copies), Outcome.Staged.class).join();
    user.run(new Command.CommitReplace(lock, 1));
  }

  private void copy(StoredRollup rollup, Interval span) {
    long cut =
        user.run(
            new Command.BeginRollup(
                MetaUser.request(), table, user.awaitSession(), span, rollup.plan()));
    List<Layer> layers =
        rollup.layers().stream()
            .map(
                layer -> new Layer(layer.shape(), layer.files().stream().map(this::alias).toList()))
            .toList();
    user.run(new Command.StageRollup(MetaUser.request(), cut, layers));
    user.run(
        new Command.CommitRollup(
            MetaUser.request(), table, cut, layers.stream().map(Layer::shape).toList()));
  }

  private StoredSegment alias(StoredSegment original) {
    record Alias(long size, List<MemorySegment> pieces) implements VirtualObject {}
    FileRef file = original.file();
    return publish(
        new Alias(file.length(), List.of(map(file))), file.checksum(), original.summary());
  }

  private StoredSegment publish(VirtualObject object, int checksum, SegmentSummary summary) {
    String key = user.meta().session().nextObjectKey();
    storage.add(key, object);
    return new StoredSegment(new FileRef(key, 0, object.size(), checksum), summary);
  }

  private MemorySegment map(FileRef ref) {
    return mapped.computeIfAbsent(
        ref,
        _ -> {
          try (FileChannel file = FileChannel.open(objects.resolve(ref.key()))) {
            return file.map(
                FileChannel.MapMode.READ_ONLY, ref.offset(), ref.length(), Arena.ofAuto());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void say(String done) {
    out.printf("%s, after %.1f s%n", done, (System.nanoTime() - startNanos) / 1e9);
  }
}
