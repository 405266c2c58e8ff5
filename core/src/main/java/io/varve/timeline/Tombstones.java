package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The digests of rows that final erasures have taken from a table, by which it knows them again.
 *
 * @param buckets all of the rows lie in these
 * @param sums each row's {@link RowSums}, oldest row first. Its first sum is its digest.
 */
@Since(6)
@SuppressWarnings("ArrayRecordComponent") // It has its own equals.
public record Tombstones(Form form, Interval buckets, long[] sums) {
  /** So many sums fit a command. */
  public static final int MAX_OF_AN_ERASURE = 500_000;

  /** Each takes room, and lets a guess at an erased row leave out one more column. */
  public static final int MAX_SPARES = 4;

  /**
   * What the sums are made of. Columns go by their ids.
   *
   * @param columns those that count
   * @param deciding those that the statement read. Without one of them, a row that it spared could
   *     look like one that it took.
   * @param changed those that an UPDATE set. The rows live on with other values in them.
   * @param dropped those that have been taken out
   * @param spares how many more can be, which is how many sums follow each digest
   */
  public record Form(
      List<Integer> columns,
      List<Integer> deciding,
      List<Integer> changed,
      List<Integer> dropped,
      int spares) {}

  public int rows() {
    return sums.length / (form.spares + 1);
  }

  public long[] digests() {
    return IntStream.range(0, rows()).mapToLong(row -> sums[row * (form.spares + 1)]).toArray();
  }

  public Tombstones followedBy(Tombstones later) {
    long[] both = Arrays.copyOf(sums, sums.length + later.sums.length);
    System.arraycopy(later.sums, 0, both, sums.length, later.sums.length);
    var span =
        new Interval(
            Math.min(buckets.start(), later.buckets.start()),
            Math.max(buckets.end(), later.buckets.end()));
    return new Tombstones(form, span, both);
  }

  /** Without the rows that some others have. */
  public Tombstones except(Tombstones others) {
    long[] known = LongStream.of(others.digests()).sorted().toArray();
    int width = form.spares + 1;
    return new Tombstones(
        form,
        buckets,
        IntStream.range(0, sums.length)
            .filter(at -> Arrays.binarySearch(known, sums[at - at % width]) < 0)
            .mapToLong(at -> sums[at])
            .toArray());
  }

  public Tombstones withoutOldest(int count) {
    return new Tombstones(
        form, buckets, Arrays.copyOfRange(sums, count * (form.spares + 1), sums.length));
  }

  public Tombstones withSpares(int spares) {
    long[] fewer = new long[rows() * (spares + 1)];
    Arrays.setAll(fewer, at -> sums[at / (spares + 1) * (form.spares + 1) + at % (spares + 1)]);
    return new Tombstones(
        new Form(form.columns, form.deciding, form.changed, form.dropped, spares), buckets, fewer);
  }

  /** Spends a spare, so that the rows are known whatever they had in one of the columns. */
  public Tombstones without(int column) {
    long[] fewer = new long[rows() * form.spares];
    Arrays.setAll(
        fewer,
        at -> {
          int from = at + at / form.spares;
          return RowSums.without(column, sums[from], sums[from + 1]);
        });
    return new Tombstones(
        new Form(
            form.columns.stream().filter(each -> each != column).toList(),
            form.deciding,
            form.changed,
            Stream.concat(form.dropped.stream(), Stream.of(column)).toList(),
            form.spares - 1),
        buckets,
        fewer);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Tombstones that
        && form.equals(that.form)
        && buckets.equals(that.buckets)
        && Arrays.equals(sums, that.sums);
  }

  @Override
  public int hashCode() {
    return Objects.hash(form, buckets, sums.length);
  }

  @Override
  public String toString() {
    return rows() + " tombstones";
  }

  /**
   * What one erasure leaves.
   *
   * @param omitted how many more rows it took than it has digests for
   */
  public record Left(List<Tombstones> tombstones, long omitted) {}
}
