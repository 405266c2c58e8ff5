package io.varve.meta.log;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.FileIdentity;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The {@link Witness}'s marks as numbered objects. All methods block. */
record Chain(ObjectStore objects) {
  static final String PREFIX = "meta/witness/";

  private static final int PARALLEL_READS = 16;

  /** How many marks are deleted at once, so that deleting keeps up with writing. */
  private static final int WINDOW = 16;

  /**
   * The chain's end.
   *
   * @param number of the last object
   * @param readable the number of the last object that can be read, or 0
   * @param mayFollowAGap whether the entries in storage may not lead to the mark's commit
   */
  record End(long number, long readable, Mark mark, boolean mayFollowAGap) {}

  /** The marks in order, without whatever else lies among them. */
  List<ObjectInfo> list() {
    return objects.list(PREFIX).stream().filter(object -> numberOf(object) > 0).toList();
  }

  /** Leaves the entries out, which may be too large to read in an election's time. */
  End end() {
    List<ObjectInfo> marks = list();
    if (marks.isEmpty()) {
      return new End(0, 0, Mark.NEW_CLUSTER, false);
    }
    long last = numberOf(marks.getLast());
    for (ObjectInfo object : marks.reversed()) {
      Witnessed.Head head = headOf(object);
      if (head != null) {
        return numberOf(object) == last
            ? new End(last, last, head.mark(), head.mayFollowAGap())
            : new End(last, numberOf(object), head.mark().beforeDamage(), true);
      }
    }
    return new End(last, 0, Mark.NEW_CLUSTER.beforeDamage(), true);
  }

  /** Returns whichever mark has that number afterwards, or null if that is damaged. */
  @Nullable Witnessed occupy(long number, Witnessed mark) {
    String key = key(number);
    return put(number, mark.encode())
        ? mark
        : unlessDamaged(() -> Witnessed.decode(key, objects.get(key)));
  }

  /** Fills the place of a mark that is gone, so that it counts as damaged. */
  void fill(long number) {
    put(number, new byte[0]);
  }

  private boolean put(long number, byte[] contents) {
    return number == 1
        ? objects.putIfAbsent(key(number), contents)
        : objects.putIfAbsentAfter(key(number - 1), key(number), contents);
  }

  /** The folder that holds a mark, or null if the storage is no folder or lacks it. */
  @Nullable FileIdentity folderOf(long number) {
    Path file = objects.localFile(key(number)).orElse(null);
    try {
      FileIdentity folder = file == null ? null : FileIdentity.of(file.resolveSibling(""));
      return folderLacks(number) ? null : folder;
    } catch (IOException _) {
      return null;
    }
  }

  /** Whether the storage is a folder that lacks this mark, which costs no request to find out. */
  boolean folderLacks(long number) {
    return number > 0 && objects.localFile(key(number)).filter(Files::notExists).isPresent();
  }

  boolean has(long number) {
    return objects.has(key(number));
  }

  /**
   * Deletes marks, given in order: those of a window at once, and a window after the one before.
   */
  void delete(List<Long> numbers) {
    numbers.stream()
        .collect(groupingBy(number -> number / WINDOW, TreeMap::new, toList()))
        .values()
        .forEach(window ->
            window.stream().gather(Gatherers.mapConcurrent(WINDOW, this::delete)).forEach(_ -> {}));
  }

  private long delete(long number) {
    objects.delete(key(number));
    return number;
  }

  /**
   * Whether a mark that was put just after a progress mark is the last, however long ago that was
   * read. Had it filled a deleted one's place, a mark would follow within a window, or else the
   * window before would be gone. A delayed request may have brought the mark before it back, so a
   * listing must agree. That alone would not do, as a folder's can miss the marks that come and go
   * meanwhile.
   */
  boolean endsAt(long number) {
    return LongStream.rangeClosed(number + 1, number + WINDOW)
            .boxed()
            .gather(Gatherers.mapConcurrent(WINDOW, this::has))
            .noneMatch(has -> has)
        && has(number - 1)
        && list().stream().noneMatch(mark -> numberOf(mark) > number);
  }

  /** Reads marks, or objects of the {@link Archive}, and leaves out the damaged and the deleted. */
  List<Witnessed> readAll(List<ObjectInfo> stored) {
    return readEach(stored).stream().flatMap(Optional::stream).toList();
  }

  List<Optional<Witnessed>> readEach(List<ObjectInfo> stored) {
    return stored.stream()
        .gather(Gatherers.mapConcurrent(PARALLEL_READS, this::readIfWhole))
        .toList();
  }

  private Optional<Witnessed> readIfWhole(ObjectInfo object) {
    try {
      return Optional.of(
          Witnessed.decode(
              object.key(), objects.get(object.key(), 0, Math.toIntExact(object.size()))));
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED && e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  static long numberOf(ObjectInfo mark) {
    return NumberedKey.numberOf(PREFIX, mark.key());
  }

  private Witnessed.@Nullable Head headOf(ObjectInfo object) {
    int length = (int) Math.min(object.size(), Witnessed.HEAD_BYTES);
    return length == 0
        ? null
        : unlessDamaged(
            () -> Witnessed.decodeHead(object.key(), objects.get(object.key(), 0, length)));
  }

  private static <T> @Nullable T unlessDamaged(Supplier<T> read) {
    try {
      return read.get();
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      return null;
    }
  }

  static String key(long number) {
    return new NumberedKey(number).in(PREFIX);
  }
}
