package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.LockBook.Arrival;
import io.varve.timeline.catalog.LockBook.Balance;
import io.varve.timeline.catalog.LockBook.Part;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A replace's output, which is staged part by part. {@link SwitchRules} makes it visible. */
final class ReplaceRules {
  private static final int MAX_PARTS = 1_000_000;
  private static final int MAX_ARRIVING_PARTS = 4_096;

  /** Stores on the least heaps hold so many. See journal/bugs/N260. */
  private static final int MAX_GROWTH = 100_000;

  private final State state;
  private final LockRules locks;
  private final FileRules files;

  ReplaceRules(State state, LockRules locks, FileRules files) {
    this.state = state;
    this.locks = locks;
    this.files = files;
  }

  /** Runs a step on a held lock, whose lease is renewed even if the step is refused. */
  Outcome under(long id, BiFunction<ReplaceLock, LockBook, Outcome> step) {
    ReplaceLock lock = locks.use(id);
    return state.attempt(() -> step.apply(lock, locks.book(id)));
  }

  Outcome beginPart(Command.BeginPart command) {
    return under(
        command.lock(),
        (lock, book) -> {
          if (lock.job() != 0 && state.rules.since(Rules.V3)) {
            throw Refusal.conflict("Replace " + lock.id() + " belongs to job " + lock.job());
          }
          new LakeRules(state).requireNoFiller(lock);
          Part part = book.partIndex().find(command.part());
          if (part != null) {
            return new Outcome.Staged(part.rows(), true);
          }
          List<Arrival> arrivals = new ArrayList<>(locks.arriving(book));
          arrivals.add(
              new Arrival(
                  command.request(), command.part(), state.node(command.session()).session()));
          Refusal.limit(arrivals.size(), MAX_ARRIVING_PARTS, "parts arriving at once");
          if (state.rules.since(Rules.V7)) {
            book.arrivals().stream()
                .filter(each -> !state.nodes.has(each.session()) && each.part() != command.part())
                .limit(MAX_ARRIVING_PARTS)
                .forEach(arrivals::add);
          }
          locks.put(book.withArrivals(arrivals));
          return state.done();
        });
  }

  Outcome abandonPart(Command.AbandonPart command) {
    return under(
        command.lock(),
        (_, book) -> {
          List<Arrival> arrivals = new ArrayList<>();
          for (Arrival each : book.arrivals()) {
            if (each.request() != command.begun()) {
              arrivals.add(each);
            } else if (state.rules.since(Rules.V7)) {
              arrivals.add(new Arrival(each.request(), each.part(), 0));
            }
          }
          locks.put(book.withArrivals(arrivals));
          return state.done();
        });
  }

  Outcome stagePart(Command.StagePart command) {
    return once(
        command.lock(),
        command.part(),
        command.hash(),
        command.sending(),
        command.segments(),
        (lock, book) -> {
          JobSpec.Kind kind = kindOf(lock);
          if (kind.edits() || (command.early() && kind != JobSpec.Kind.COMPACT)) {
            throw Refusal.invalid("Replace " + lock.id() + " takes no such part");
          }
          LakeRules lake = new LakeRules(state);
          lake.requireNoFiller(lock);
          ReplaceLock target = lake.target(lock);
          Map<Long, List<StoredSegment>> output =
              byBucket(
                  lock.schema(),
                  kind == JobSpec.Kind.LOAD ? Interval.ALL : target.interval(),
                  command.segments());
          LockBook grown = grow(lock, book, output);
          output.forEach((start, segments) -> {
            requireRetained(lock, start);
            long commit = command.early() ? undoCutAtGrant(lock, start) : target.cut();
            stage(
                lock.id(),
                start,
                segments,
                segment ->
                    new Entry(
                        state.nextId++,
                        target.id(),
                        Entry.Source.REPLACE,
                        0,
                        segment,
                        commit,
                        commit));
          });
          return kind == JobSpec.Kind.COMPACT
              ? book.withBalances(balance(lock, book, output))
              : grown;
        });
  }

  /**
   * Each segment takes a store's heap from when it is staged, however few its rows are. What only
   * rearranges rows is never refused, and neither is what leaves a table as many as it had.
   */
  private LockBook grow(ReplaceLock lock, LockBook book, Map<Long, List<StoredSegment>> output) {
    JobSpec.Kind kind = kindOf(lock);
    if (!state.rules.since(Rules.V6)
        || kind == JobSpec.Kind.COMPACT
        || kind == JobSpec.Kind.COMMIT) {
      return book;
    }
    long more = 0;
    for (Map.Entry<Long, List<StoredSegment>> each : output.entrySet()) {
      more +=
          each.getValue().stream()
              .filter(it -> it.summary().rows() <= Entry.MAX_FRESH_ROWS)
              .count();
      Bucket old = state.table(lock.table()).bucket(each.getKey());
      if (old != null
          && kind != JobSpec.Kind.LOAD
          && lock.stagedIndex().find(each.getKey()) == null) {
        more -= old.committed().size();
      }
    }
    if (book.growth() + more > MAX_GROWTH) {
      throw Refusal.invalid(
          "This would add over %d small segments to table %s at once, and each takes a store's heap. Use a table with a coarser segmentGranularity. If the stores' heaps have room, write shorter intervals in turn"
              .formatted(MAX_GROWTH, lock.table()));
    }
    return book.grownBy(more);
  }

  /**
   * Refuses rows that the next tick would drop. A bucket that still has rows may be corrected to
   * its last moment, and a job is judged by the time of its request.
   */
  private void requireRetained(ReplaceLock lock, long start) {
    TableView table = state.table(lock.table());
    Duration retention = table.schema().retention();
    if (retention == null || !state.rules.since(Rules.V5)) {
      return;
    }
    Job job = state.jobs.find(lock.job());
    long now =
        Math.min(state.retentionMillis(), job == null ? Long.MAX_VALUE : job.submittedMillis());
    long horizon = table.schema().segmentGranularity().floor(now - retention.toMillis());
    Bucket bucket = table.bucket(start);
    if (start < horizon && (bucket == null || bucket.committed().isEmpty())) {
      throw Refusal.invalid(
          "The rows of %s are behind the retention of table %s, which drops all before %s. Leave them out, or lengthen the retention first"
              .formatted(Instant.ofEpochMilli(start), table.name(), Instant.ofEpochMilli(horizon)));
    }
  }

  private long undoCutAtGrant(ReplaceLock lock, long start) {
    Bucket bucket =
        Objects.requireNonNull(state.pinned.find(lock.id()))
            .requireTable(lock.table())
            .bucket(start);
    if (bucket == null || bucket.undoCut() == 0) {
      throw Refusal.invalid(Instant.ofEpochMilli(start) + " has no undo cut");
    }
    return bucket.undoCut();
  }

  Outcome stageEdits(Command.StageEdits command) {
    return once(
        command.lock(),
        command.part(),
        0,
        0,
        command.edits().stream().flatMap(edit -> edit.outputs().stream()).toList(),
        (lock, book) -> {
          if (!kindOf(lock).edits()) {
            throw Refusal.invalid("Replace " + lock.id() + " takes no such part");
          }
          Index<Long, Bucket> edited = book.editedIndex();
          for (Command.Edit edit : command.edits()) {
            edited = edited.with(stage(lock, edit, edited.find(edit.bucket())));
          }
          return book.withEdited(edited);
        });
  }

  /** Gives the bucket's edited entries, with this edit's input. */
  private Bucket stage(ReplaceLock lock, Command.Edit edit, @Nullable Bucket soFar) {
    BucketEditor buckets = new BucketEditor(state, lock.table());
    Bucket edited = Objects.requireNonNullElse(soFar, Bucket.empty(edit.bucket(), 0));
    Entry input = buckets.open(edit.bucket()).findCommitted(edit.input());
    if (input == null
        || !lock.hasInInput(edit.bucket(), input)
        || edited.findCommitted(edit.input()) != null) {
      throw Refusal.invalid("Origin " + edit.input().origin() + " is not there to be edited");
    }
    if (soFar == null) {
      // Merges may mix the entries that stay with the output, so an undo will need them all.
      buckets
          .open(edit.bucket())
          .committedThrough(lock.cut())
          .forEach(entry -> files.refer(entry.stored().file()));
    }
    edit.outputs().forEach(output -> buckets.requireIn(edit.bucket(), output));
    stage(
        lock.id(),
        edit.bucket(),
        edit.outputs(),
        segment -> input.succeededBy(state.nextId++, lock.id(), segment));
    return edited.with(input);
  }

  /** Stages a part, unless its number is there already. */
  Outcome once(
      long id,
      long part,
      long hash,
      long sending,
      List<StoredSegment> segments,
      BiFunction<ReplaceLock, LockBook, LockBook> staging) {
    return under(
        id,
        (lock, book) -> {
          Part first = book.partIndex().find(part);
          if (first != null) {
            requireSameContents(first, part, hash);
            return new Outcome.Staged(first.rows(), sending == 0 || sending != first.sending());
          }
          Refusal.limit(book.parts().size() + 1, MAX_PARTS, "parts in one replace");
          Refusal.limit(
              segments.size(), BucketEditor.MAX_SEGMENTS_A_COMMAND, "segments in one part");
          long rows = segments.stream().mapToLong(segment -> segment.summary().rows()).sum();
          locks.put(staging.apply(lock, book).with(new Part(part, rows, hash, sending)));
          return new Outcome.Staged(rows, false);
        });
  }

  private void requireSameContents(Part first, long part, long hash) {
    if (first.hash() != hash && first.hash() != 0) {
      throw Refusal.conflict("Part " + part + " was already sent with other contents");
    }
    // The first rules kept no hash.
    if (first.hash() != hash && state.rules.since(Rules.V3)) {
      throw Refusal.conflict(
          "Part " + part + " was stored by release 0.1.0, so its contents cannot be compared");
    }
  }

  private static Map<Long, List<StoredSegment>> byBucket(
      TableSchema schema, Interval interval, List<StoredSegment> segments) {
    Map<Long, List<StoredSegment>> output = new TreeMap<>();
    for (StoredSegment segment : segments) {
      long start = BucketEditor.bucketOf(schema, segment);
      InboxRules.requireIdentities(schema, segment);
      if (!interval.contains(start)) {
        throw Refusal.invalid(
            "A row at "
                + Instant.ofEpochMilli(segment.summary().minTime())
                + " is outside the replace's interval, "
                + interval);
      }
      output.computeIfAbsent(start, _ -> new ArrayList<>()).add(segment);
    }
    return output;
  }

  private void stage(
      long id, long start, List<StoredSegment> segments, Function<StoredSegment, Entry> entryOf) {
    ReplaceLock lock = Objects.requireNonNull(state.locks.find(id));
    Bucket bucket =
        Objects.requireNonNullElse(lock.stagedIndex().find(start), Bucket.empty(start, 0));
    for (StoredSegment segment : segments) {
      files.refer(segment.file());
      bucket = bucket.with(entryOf.apply(segment));
    }
    state.locks = state.locks.with(lock.withStaged(lock.stagedIndex().with(bucket)));
  }

  JobSpec.Kind kindOf(ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    return job == null ? JobSpec.Kind.REPLACE : job.spec().kind();
  }

  private List<Balance> balance(
      ReplaceLock lock, LockBook book, Map<Long, List<StoredSegment>> output) {
    Index<Long, Balance> balances = book.balanceIndex();
    for (Map.Entry<Long, List<StoredSegment>> each : output.entrySet()) {
      long start = each.getKey();
      balances =
          balances.with(new Balance(start, unaccounted(lock, book, start).minus(each.getValue())));
    }
    return balances;
  }

  /** A bucket's input, less the output staged so far. */
  Totals unaccounted(ReplaceLock lock, LockBook book, long start) {
    Balance balance = book.balanceIndex().find(start);
    if (balance != null) {
      return balance.totals();
    }
    Bucket bucket = state.table(lock.table()).bucket(start);
    return Totals.of(bucket == null ? List.of() : bucket.committedThrough(lock.cut()));
  }
}
