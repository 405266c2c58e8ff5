package io.varve.timeline;

import io.varve.base.Digests;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The digests by which some files of rows are known again, in 24 bytes for each. */
@SuppressWarnings("ArrayRecordComponent") // It has its own equals.
public record FilePrints(long[] numbers) {
  private static final int NUMBERS_A_FILE = 3;

  /**
   * One file.
   *
   * @param path of the name under which its owner knows it
   * @param version of its size and its ETag or time
   * @param contents of its bytes and its partition folders, or {@link #UNREAD}
   */
  public record Print(long path, long version, long contents) {
    public static final long UNREAD = 0;

    public Print withContents(long digest) {
      return new Print(path, version, digest);
    }

    /**
     * The second print of a file that lies under folders which fill no column.
     *
     * @param bare the contents that a copy outside those folders would have
     */
    public Print second(long bare) {
      return new Print(path, ~version, underMoreFolders(bare));
    }

    /** The contents of such a print. */
    public static long underMoreFolders(long bare) {
      return Digests.of("under more folders", Long.toString(bare)) | 1;
    }

    /** What another file may share with it. */
    public LongStream keys() {
      return contents == UNREAD ? LongStream.of(path) : LongStream.of(path, contents);
    }
  }

  public static FilePrints of(List<Print> prints) {
    return new FilePrints(
        prints.stream()
            .flatMapToLong(print -> LongStream.of(print.path, print.version, print.contents))
            .toArray());
  }

  public int size() {
    return numbers.length / NUMBERS_A_FILE;
  }

  /** Without the {@link Print#second} prints. */
  public long files() {
    return IntStream.range(0, size())
        .map(file -> file * NUMBERS_A_FILE)
        .filter(at ->
            at == 0
                || numbers[at] != numbers[at - NUMBERS_A_FILE]
                || numbers[at + 1] != ~numbers[at + 1 - NUMBERS_A_FILE])
        .count();
  }

  public Stream<Print> stream() {
    return IntStream.range(0, size())
        .map(file -> file * NUMBERS_A_FILE)
        .mapToObj(at -> new Print(numbers[at], numbers[at + 1], numbers[at + 2]));
  }

  /** Those that have one of some {@link Print#keys}. */
  public FilePrints matching(LongSet keys) {
    return of(
        stream()
            .filter(print -> keys.contains(print.path) || keys.contains(print.contents))
            .toList());
  }

  /** Whether any would be {@link #matching}. */
  public boolean hasAnyOf(LongSet keys) {
    for (int at = 0; at < numbers.length; at += NUMBERS_A_FILE) {
      if (keys.contains(numbers[at]) || keys.contains(numbers[at + 2])) {
        return true;
      }
    }
    return false;
  }

  public LongSet contents() {
    return LongOpenHashSet.toSet(stream().mapToLong(Print::contents));
  }

  public LongSet keys() {
    return LongOpenHashSet.toSet(stream().flatMapToLong(Print::keys));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FilePrints prints && Arrays.equals(numbers, prints.numbers);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(numbers);
  }

  @Override
  public String toString() {
    return size() + " files";
  }
}
