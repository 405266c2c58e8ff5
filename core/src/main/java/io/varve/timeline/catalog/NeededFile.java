package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Inbox;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.RejectFile;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A file that something may come to read.
 *
 * @param what says to an operator what it holds, and for whom
 * @param segment null if it is no segment
 * @param derived whether the cluster makes it again if it is lost
 */
public record NeededFile(
    String what, FileRef file, @Nullable SegmentSummary segment, boolean derived) {
  public NeededFile(String what, FileRef file, @Nullable SegmentSummary segment) {
    this(what, file, segment, false);
  }

  /** What queries on a timeline read. */
  public static List<NeededFile> in(Timeline timeline) {
    return listOf(walk -> walk.timeline("", timeline));
  }

  /** All that outlives a restore: tables, snapshots, history, rejected records and jobs. */
  public static List<NeededFile> in(CatalogImage image) {
    return listOf(walk -> walk.state(image));
  }

  /** The same without what only an undo could read. */
  public static List<NeededFile> withoutUndoIn(CatalogImage image) {
    return listOf(walk -> walk.present(image));
  }

  /** What running replaces read, and what they and the builds of rollups have staged. */
  public static List<NeededFile> byLocksIn(CatalogImage image) {
    return listOf(walk -> walk.locks(image));
  }

  /** What undoing a commit of a table would bring back. Empty if there is no such commit. */
  public static List<NeededFile> byUndoIn(CatalogImage image, String table, long commit) {
    return listOf(walk -> walk.undo(image, table, commit));
  }

  /**
   * Those of some objects that a running cluster or one of its backups needs, by their keys. It
   * holds no list of all files, and goes only once through a bucket that several states share.
   */
  public static Map<String, NeededFile> among(
      Set<String> keys, CatalogImage running, List<CatalogImage> backups) {
    Map<String, NeededFile> found = new TreeMap<>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Consumer<NeededFile> note =
        each -> {
          if (keys.contains(each.file.key())) {
            found.putIfAbsent(each.file.key(), each);
          }
        };
    Walk walk = new Walk(note, seen::add);
    walk.state(running);
    walk.locks(running);
    for (CatalogImage backup : backups) {
      String whole = "the backup of commit " + backup.timeline().commit();
      new Walk(each -> note.accept(each.within(whole)), seen::add).state(backup);
    }
    return found;
  }

  /** The same file, as part of something else. */
  public NeededFile within(String whole) {
    return new NeededFile(whole + ": " + what, file, segment, derived);
  }

  /**
   * Whether a job's next attempt may read files that its first lock pinned. Its locked hours do not
   * count, since each attempt takes their rows from the table's present files.
   */
  static boolean rereadsItsInput(JobSpec job) {
    boolean readsOnlyItsHours =
        job.kind() == JobSpec.Kind.UNDO
            || job.kind() == JobSpec.Kind.BACKFILL
            || (job.locksHours()
                && job.footprint() != null
                && List.of(job.table()).equals(job.sources()));
    return job.keepsCut() && !readsOnlyItsHours;
  }

  private static List<NeededFile> listOf(Consumer<Walk> part) {
    List<NeededFile> files = new ArrayList<>();
    part.accept(new Walk(files::add, _ -> true));
    return files;
  }

  /**
   * The one place that says which files a state needs.
   *
   * @param enters whether to go through a bucket's entries, or a rollup
   */
  private record Walk(Consumer<NeededFile> each, Predicate<Object> enters) {
    void state(CatalogImage image) {
      present(image);
      for (TableHistory history : image.thaw().histories) {
        history.revisions().forEach(revision -> revision(history, revision));
        if (history.dropped() != null) {
          TableView dropped = history.dropped().table();
          inbox(dropped);
          rollups("the dropped table ", dropped);
          history.dropped().keptRejects().forEach(this::rejects);
        }
      }
    }

    void present(CatalogImage image) {
      State state = image.thaw();
      timeline("", image.timeline());
      state.snapshots.forEach(snapshot ->
          timeline(
              "snapshot " + snapshot.name() + " of ",
              Objects.requireNonNull(state.named.find(snapshot.commit()))));
      state.tables.forEach(this::inbox);
      state.rejectBooks.forEach(this::rejects);
      for (Job job : state.jobs) {
        FileRef request = job.spec().request();
        if (request != null && !job.finished()) {
          each.accept(new NeededFile("the request of job " + job.id(), request, null));
        }
      }
      for (ReplaceLock lock : state.locks) {
        Job job = state.jobs.find(lock.job());
        if (job != null && rereadsItsInput(job.spec())) {
          readAgainBy(job, image.input(lock.id()));
        }
      }
    }

    private void rejects(RejectBook book) {
      String what = "rejected records of stream " + book.stream() + " of " + book.table();
      book.files().forEach(kept -> each.accept(new NeededFile(what, kept.file(), null)));
    }

    private void readAgainBy(Job job, Timeline input) {
      for (TableView table : input.tables()) {
        if (job.spec().mayRead(table.name())) {
          Interval renewed =
              table.name().equals(job.spec().table()) ? job.spec().locked() : Interval.NONE;
          List<Bucket> read =
              table.buckets().stream().filter(bucket -> !renewed.contains(bucket.start())).toList();
          buckets("the input of job " + job.id() + " in " + table.name(), read);
        }
      }
    }

    void locks(CatalogImage image) {
      for (ReplaceLock lock : image.timeline().locks()) {
        String whose = "replace " + lock.id() + " of ";
        timeline(whose, image.input(lock.id()));
        buckets(whose + lock.table(), lock.staged());
      }
      State state = image.thaw();
      for (CarryBook book : state.carryBooks) {
        entries(
            "rows that replace " + book.lock() + " has checked for repeats",
            book.changes().stream().flatMap(CarryBook.Change::held).toList());
      }
      state.stagedRollups.forEach(rollup -> rollup("the build of commit " + rollup.cut(), rollup));
    }

    void undo(CatalogImage image, String table, long commit) {
      for (TableHistory history : image.thaw().histories) {
        TableHistory.Revision revision = history.revisionIndex().find(commit);
        if (revision != null && history.name().equals(table)) {
          Inbox inbox =
              Optional.ofNullable(image.timeline().table(table))
                  .filter(now -> now.id() == history.table())
                  .map(TableView::inbox)
                  .orElse(Inbox.NONE);
          List<Bucket> spares =
              revision.before().stream()
                  .map(bucket -> inbox.sparesOf(bucket.start()))
                  .map(all -> all.withEntries(all.committedAfter(revision.cut()), List.of()))
                  .toList();
          revision(history, revision);
          if (history.dropped() != null) {
            rollups("the dropped table ", history.dropped().table());
          }
          buckets("spare rows of " + table, spares);
          return;
        }
      }
    }

    private void inbox(TableView table) {
      entries("unsealed or spare rows of " + table.name(), table.inbox().entries());
      for (Inbox.Append append : table.inbox().appends()) {
        RejectFile rest = append.replay() == null ? null : append.replay().rest();
        if (rest != null) {
          each.accept(
              new NeededFile("records that a replay leaves to " + table.name(), rest.file(), null));
        }
      }
    }

    private void revision(TableHistory history, TableHistory.Revision revision) {
      buckets(
          "the undo of commit " + revision.commit() + " of " + history.name(), revision.before());
    }

    void timeline(String whose, Timeline timeline) {
      for (TableView table : timeline.tables()) {
        buckets(whose + table.name(), table.buckets());
        rollups(whose, table);
      }
    }

    private void rollups(String whose, TableView table) {
      table.rollups().built().forEach(rollup -> rollup(whose + table.name(), rollup));
    }

    private void rollup(String whose, StoredRollup rollup) {
      if (enters.test(rollup)) {
        String what =
            (rollup.isArchive() ? "the archive of " : "the rollup of ")
                + whose
                + " in "
                + rollup.span();
        boolean derived = !rollup.isArchive() && !rollup.forArchive();
        rollup
            .files()
            .forEach(
                file -> each.accept(new NeededFile(what, file.file(), file.summary(), derived)));
      }
    }

    private void buckets(String whose, List<Bucket> buckets) {
      for (Bucket bucket : buckets) {
        if (enters.test(bucket.committed())) {
          entries(whose + " at " + Instant.ofEpochMilli(bucket.start()), bucket.committed());
        }
      }
    }

    private void entries(String what, List<Entry> entries) {
      for (Entry entry : entries) {
        each.accept(new NeededFile(what, entry.stored().file(), entry.stored().summary()));
      }
    }
  }
}
