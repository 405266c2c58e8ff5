package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The digests of rows that final erasures have taken from a table, by which it knows them again.
 *
 * @param buckets all of the rows lie in these
 * @param sums each row's {@link RowSums}, oldest row first. Its first sum is its digest.
 * @param older the records that came before the erasure, if the scope {@link Scope#dropsOlder}.
 *     From version 7 on, those of {@link Scope#ROW} have them too.
 */
@Since(6)
@SuppressWarnings("ArrayRecordComponent") // It has its own equals.
public record Tombstones(
    Form form,
    Interval buckets,
    long[] sums,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable OlderRecords older) {
  /** So many sums of whole rows fit a command, beside one of another scope for each row. */
  public static final int MAX_OF_AN_ERASURE = 500_000;

  /** Each takes room, and lets a guess at an erased row leave out one more column. */
  public static final int MAX_SPARES = 4;

  public Tombstones(Form form, Interval buckets, long[] sums) {
    this(form, buckets, sums, null);
  }

  /** What is known of a row that fits a digest, and so what becomes of it. */
  public enum Scope {
    /**
     * It is the erased row, and is dropped. If it has a value in a column that the digest lacks, it
     * only may be, as for {@link #ANY_INPUT}.
     */
    ROW,

    /**
     * It has the erased row's time, and the statement would have taken it. A replace may be giving
     * that row other values, and is refused.
     */
    REPLACES,

    /**
     * It may be the erased row's event, since a replace, a correction or another definition has set
     * the two apart. An older record is dropped, and any other input refused.
     */
    ANY_INPUT,

    /** It has the key of a dimension table's erased row. An older record is dropped. */
    OLDER_RECORDS;

    public boolean dropsOlder() {
      return this == ANY_INPUT || this == OLDER_RECORDS;
    }
  }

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
      int spares,
      Scope scope) {
    public Form(
        List<Integer> columns,
        List<Integer> deciding,
        List<Integer> changed,
        List<Integer> dropped,
        int spares) {
      this(columns, deciding, changed, dropped, spares, Scope.ROW);
    }
  }

  public Tombstones with(OlderRecords records) {
    return new Tombstones(form, buckets, sums, records);
  }

  /** A key may get a row between two erasures, so each must keep its own older records. */
  public boolean canJoin(Tombstones others) {
    return form.equals(others.form)
        && (older == null) == (others.older == null)
        && (form.scope != Scope.OLDER_RECORDS || Objects.equals(older, others.older));
  }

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
    return new Tombstones(
        form, span, both, older == null || later.older == null ? older : older.and(later.older));
  }

  /** Without the rows that some others have. */
  public Tombstones except(Tombstones others) {
    if (form.scope != others.form.scope || (form.scope.dropsOlder() && !canJoin(others))) {
      return this;
    }
    long[] known = LongStream.of(others.digests()).sorted().toArray();
    int width = form.spares + 1;
    return new Tombstones(
        form,
        buckets,
        IntStream.range(0, sums.length)
            .filter(at -> Arrays.binarySearch(known, sums[at - at % width]) < 0)
            .mapToLong(at -> sums[at])
            .toArray(),
        older);
  }

  public Tombstones withoutOldest(int count) {
    return new Tombstones(
        form, buckets, Arrays.copyOfRange(sums, count * (form.spares + 1), sums.length), older);
  }

  public Tombstones withSpares(int spares) {
    long[] fewer = new long[rows() * (spares + 1)];
    Arrays.setAll(fewer, at -> sums[at / (spares + 1) * (form.spares + 1) + at % (spares + 1)]);
    return new Tombstones(
        new Form(form.columns, form.deciding, form.changed, form.dropped, spares, form.scope),
        buckets,
        fewer,
        older);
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
            form.spares - 1,
            form.scope),
        buckets,
        fewer,
        older);
  }

  /**
   * For the same events under a definition that reads some of the columns otherwise. Each takes a
   * spare. Without a deciding one, a row that the statement spared may fit, so none is dropped.
   */
  public Tombstones doubting(List<Integer> columns) {
    Tombstones fewer = this;
    for (int column : columns) {
      fewer = fewer.without(column);
    }
    Form left = fewer.form;
    return new Tombstones(
        new Form(
            left.columns,
            left.deciding.stream().filter(left.columns::contains).toList(),
            left.changed,
            left.dropped,
            left.spares,
            Scope.ANY_INPUT),
        buckets,
        fewer.sums,
        older == null || !Collections.disjoint(columns, form.deciding) ? OlderRecords.NONE : older);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Tombstones that
        && form.equals(that.form)
        && buckets.equals(that.buckets)
        && Objects.equals(older, that.older)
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
   * @param acceptsLoss whether it may leave those out, take the room of earlier tombstones, and
   *     destroy the table's rejected records
   */
  public record Left(
      List<Tombstones> tombstones,
      long omitted,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptsLoss) {
    public Left(List<Tombstones> tombstones, long omitted) {
      this(tombstones, omitted, false);
    }
  }
}
