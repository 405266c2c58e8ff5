package io.varve.worker.rewrite;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.segment.Segment;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Committed segments, fetched and verified. Neighbours in a pack come in one read. */
public final class Inputs {
  /** Reading through a gap this long costs less than another request. */
  private static final long MAX_GAP_BYTES = 256 << 10;

  private static final long LARGE_BYTES = 1 << 20;

  /** Entries that are read together, with whatever lies between them. */
  record Span(List<Entry> entries) {
    FileRef range() {
      FileRef first = fileOf(entries.getFirst());
      long length = endOf(fileOf(entries.getLast())) - first.offset();
      return new FileRef(first.key(), first.offset(), length);
    }

    boolean isLarge() {
      return range().length() >= LARGE_BYTES;
    }
  }

  private final TaskBuffers buffers;
  private final Map<Long, Segment> segments = new ConcurrentHashMap<>();
  private final Map<Long, VarveException> damage = new ConcurrentHashMap<>();

  private Inputs(TaskBuffers buffers) {
    this.buffers = buffers;
  }

  /**
   * Fails only if storage does. A missing or damaged segment is the caller's to judge.
   *
   * @param pool for large spans, whose copying and checking keep a core busy
   * @param fetches for the others
   */
  static CompletableFuture<Inputs> fetch(
      List<Span> spans, TaskBuffers buffers, WorkerPool pool, WorkerPool fetches) {
    Inputs inputs = new Inputs(buffers);
    return CompletableFuture.allOf(
            pool.forEach(spans.stream().filter(Span::isLarge).toList(), inputs::read),
            fetches.forEach(spans.stream().filter(span -> !span.isLarge()).toList(), inputs::read))
        .thenApply(_ -> inputs);
  }

  /** Why an entry could not be read, or null if it was. */
  public @Nullable VarveException damageOf(Entry entry) {
    return damage.get(entry.origin());
  }

  /** Whether its file is missing or damaged. Storage that only refuses a read may still have it. */
  public boolean isLost(Entry entry) {
    VarveException failure = damageOf(entry);
    return failure != null
        && failure.getCause() instanceof VarveException cause
        && (cause.code() == ErrorCode.NOT_FOUND || cause.code() == ErrorCode.DAMAGED);
  }

  /** The entry's segment, or {@code DAMAGED}. */
  public Segment get(Entry entry) {
    Segment segment = segments.get(entry.origin());
    if (segment == null) {
      throw Objects.requireNonNull(damageOf(entry));
    }
    return segment;
  }

  /** Reads through gaps only if the whole then takes no more than {@code mostBytes}. */
  static List<Span> spans(List<Entry> entries, long mostBytes) {
    List<Span> fewest = neighbours(entries, MAX_GAP_BYTES);
    return bytesOf(fewest) <= mostBytes ? fewest : neighbours(entries, 0);
  }

  static long bytesOf(List<Span> spans) {
    return spans.stream().mapToLong(span -> span.range().length()).sum();
  }

  private static List<Span> neighbours(List<Entry> entries, long maxGap) {
    Comparator<FileRef> position =
        Comparator.comparing(FileRef::key).thenComparingLong(FileRef::offset);
    List<List<Entry>> spans = new ArrayList<>();
    for (Entry entry :
        entries.stream().sorted(Comparator.comparing(Inputs::fileOf, position)).toList()) {
      if (spans.isEmpty() || !follows(fileOf(spans.getLast().getLast()), fileOf(entry), maxGap)) {
        spans.add(new ArrayList<>());
      }
      spans.getLast().add(entry);
    }
    return spans.stream().map(Span::new).toList();
  }

  private static boolean follows(FileRef before, FileRef after, long maxGap) {
    return before.key().equals(after.key()) && after.offset() - endOf(before) <= maxGap;
  }

  /** One bad reply says nothing of an object, so what seems lost is asked for once more. */
  private void read(Span span) {
    readOnce(span);
    List<Entry> doubted = span.entries().stream().filter(this::isLost).toList();
    doubted.forEach(entry -> damage.remove(entry.origin()));
    neighbours(doubted, 0).forEach(this::readOnce);
  }

  private void readOnce(Span span) {
    try {
      TaskBuffers.Fetched bytes = buffers.fetch(span.range());
      for (Entry entry : span.entries()) {
        open(entry, bytes);
      }
    } catch (VarveException failure) {
      if (WorkerContext.isPassing(failure.code())) {
        throw failure;
      }
      span.entries().forEach(entry -> blame(entry, failure));
    }
  }

  private void open(Entry entry, TaskBuffers.Fetched bytes) {
    try {
      segments.put(entry.origin(), bytes.open(entry.stored()));
    } catch (VarveException failure) {
      if (WorkerContext.isPassing(failure.code())) {
        throw failure;
      }
      blame(entry, failure);
    }
  }

  private void blame(Entry entry, VarveException cause) {
    String message =
        "Origin %d in object %s is unreadable. %s"
            .formatted(entry.origin(), fileOf(entry).key(), cause.getMessage());
    damage.put(entry.origin(), new VarveException(ErrorCode.DAMAGED, message, cause));
  }

  private static FileRef fileOf(Entry entry) {
    return entry.stored().file();
  }

  private static long endOf(FileRef file) {
    return file.offset() + file.length();
  }
}
