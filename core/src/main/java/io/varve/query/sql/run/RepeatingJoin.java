package io.varve.query.sql.run;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Batches;
import io.varve.query.rows.KeyIndex;
import io.varve.query.rows.LookupTable;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Sharing;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins in the scan of the larger side, which may then have any size. The smaller side's rows are
 * numbered so that those of a key lie together. Each row of the larger side looks up its key's
 * first number and count, is repeated that often, and looks up the columns by number.
 */
final class RepeatingJoin {
  /** Each of a key's rows costs every row that has this key a copy, and a test of the condition. */
  static final int MAX_CANDIDATES = 1000;

  private static final int MAX_SLICES = 64;

  private final BroadcastJoin join;
  private final Executor executor;

  /** The smaller side's row for each number. Those that have a null key have none. */
  private final int[] rowsByNumber;

  private final int mostCandidates;
  private final Lookup byKey;

  /** Runs of numbers with their columns, each small enough to be a lookup. */
  private final List<RowBatch> slices;

  private RepeatingJoin(
      BroadcastJoin join,
      int[] rowsByNumber,
      int mostCandidates,
      Lookup byKey,
      List<RowBatch> slices) {
    this.join = join;
    this.executor = join.executor();
    this.rowsByNumber = rowsByNumber;
    this.mostCandidates = mostCandidates;
    this.byKey = byKey;
    this.slices = slices;
  }

  /** Null if a key has too many rows, or the smaller side is too large to send. */
  static @Nullable RepeatingJoin of(BroadcastJoin join) {
    RowBatch small = join.small();
    int keys = join.keys().size();
    KeyIndex index = new KeyIndex(small, keys);
    int[] firstRows = index.findAll(small);
    IntArrayList rows = new IntArrayList();
    IntArrayList heads = new IntArrayList();
    LongArrayList firsts = new LongArrayList();
    LongArrayList counts = new LongArrayList();
    for (int head = 0; head < small.rows(); head++) {
      if (firstRows[head] == head) {
        int first = rows.size();
        for (int row = head; row != KeyIndex.NONE; row = index.next(row)) {
          rows.add(row);
        }
        heads.add(head);
        firsts.add(first);
        counts.add(rows.size() - first);
      }
    }
    int most = (int) counts.longStream().max().orElse(0);
    if (most > MAX_CANDIDATES) {
      return null;
    }
    List<Vector> ofKeys = taken(small, heads.toIntArray(), 0, keys);
    ofKeys.add(Vector.of(ColumnType.LONG, firsts.toLongArray()));
    ofKeys.add(Vector.of(ColumnType.LONG, counts.toLongArray()));
    Lookup byKey = join.executor().matching(RowBatch.of(heads.size(), ofKeys), join.keys());
    List<RowBatch> slices =
        byKey.portable(Lookup.MAX_BYTES_A_JOIN / 2) ? slices(join, rows.toIntArray()) : null;
    return slices == null ? null : new RepeatingJoin(join, rows.toIntArray(), most, byKey, slices);
  }

  /** As few as will do, or null. */
  private static @Nullable List<RowBatch> slices(BroadcastJoin join, int[] rows) {
    RowBatch small = join.small();
    int keys = join.keys().size();
    List<Vector> columns = taken(small, rows, keys, small.width());
    columns.addFirst(Vector.of(ColumnType.LONG, LongStream.range(0, rows.length).toArray()));
    RowBatch numbered = RowBatch.of(rows.length, columns);
    int widest =
        join.executor()
            .matching(numbered, List.of(Exprs.of(0)))
            .widestBytes(Lookup.MAX_BYTES_A_JOIN / 2);
    // Rows differ in size, so each slice is meant to be half full.
    int count =
        widest <= LookupTable.MAX_BYTES ? 1 : Math.ceilDiv(widest, LookupTable.MAX_BYTES / 2);
    if (count > MAX_SLICES) {
      return null;
    }
    int size = Math.ceilDiv(rows.length, count);
    return count == 1
        ? List.of(numbered)
        : IntStream.range(0, count)
            .mapToObj(
                i -> IntStream.range(i * size, Math.min(rows.length, (i + 1) * size)).toArray())
            .map(part -> RowBatch.of(part.length, taken(numbered, part, 0, numbered.width())))
            .toList();
  }

  /** Some columns of some rows, without the strings of other rows. */
  private static List<Vector> taken(RowBatch source, int[] rows, int from, int to) {
    return Batches.columns(source.take(rows), from, to).stream()
        .map(Vector::compacted)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  Stage lowered(Select stage) {
    if (!join.keepsSmall()) {
      return executor.lowered(withLarge(join.large(), stage).fusedWith(stage));
    }
    Operator large = Sharing.throughout(join.large());
    return executor.lowered(
        new Stage(
            new Union(List.of(withLarge(large, stage), unmatchedSmall(large, stage))), stage));
  }

  /** The pairs that match, and any other rows of the larger side that the join keeps. */
  private Stage withLarge(Operator large, Select above) {
    if (join.match() == Match.ANY) {
      // Nothing may depend on which row is the match, so the key's first stands for it.
      Expr any = anyMatches();
      return Stage.projecting(
          large, join.keepsLarge() ? null : any, row(Exprs.onlyIf(any, candidate(Exprs.of(0)))));
    }
    if (!join.keepsLarge()) {
      Expr position = Positions.below(above, count());
      return Stage.projecting(large, pairs(position), row(candidate(position)));
    }
    if (join.condition() == null) {
      Expr position = Positions.below(above, orElse(count(), Exprs.of(1)));
      return Stage.projecting(large, Positions.repeating(position), row(candidate(position)));
    }
    // A row that has no match gets one more copy, which stands for that.

    Expr copies =
        new Expr.Case(
            List.of(anyMatches()),
            List.of(count()),
            orElse(plus(count(), Exprs.of(1)), Exprs.of(1)),
            ColumnType.LONG);
    Expr first = Positions.below(above, copies);
    Expr position = Positions.again(first);
    Expr passes =
        new Expr.Case(
            List.of(exists(position)),
            List.of(Exprs.passes(matches(position))),
            Exprs.TRUE,
            ColumnType.BOOLEAN);
    return Stage.projecting(
        large,
        Exprs.and(List.of(Positions.repeating(first), passes)),
        row(Exprs.onlyIf(exists(position), candidate(position))));
  }

  private Expr anyMatches() {
    List<Expr> any = new ArrayList<>(List.of(Exprs.FALSE));
    for (int nth = 0; nth < mostCandidates; nth++) {
      any.add(Exprs.and(List.of(exists(Exprs.of(nth)), matches(Exprs.of(nth)))));
    }
    return new Expr.Or(any);
  }

  /** It takes a scan of its own to learn which rows have a match. */
  private Stage unmatchedSmall(Operator large, Select above) {
    Expr position = Positions.below(above, count());
    RowBatch numbers =
        executor.rows(
            new Stage(
                large, Stages.group(pairs(position), List.of(candidate(position)), List.of())));
    RowBatch small = join.small();
    BitSet unmatched = new BitSet();
    unmatched.set(0, small.rows());
    IntStream.range(0, numbers.rows())
        .forEach(row -> unmatched.clear(rowsByNumber[(int) numbers.get(0, row)]));
    Scan rest =
        Scan.of(
            RowBatch.of(
                unmatched.cardinality(),
                taken(small, unmatched.stream().toArray(), 0, small.width())));
    List<Expr> row =
        new ArrayList<>(Exprs.map(large.columns(), column -> Exprs.nullOf(column.type())));
    row.addAll(rest.columns().subList(join.keys().size(), small.width()));
    return Stage.projecting(rest, null, row);
  }

  private Expr pairs(Expr position) {
    List<Expr> terms = new ArrayList<>();
    // A row without a match gets no copy anyway, but stores can skip rows by a list of keys.
    if (!Lookup.isCall(byKey.matches())) {
      terms.add(byKey.matches());
    }
    terms.add(Positions.repeating(position));
    terms.addAll(join.conditionOf(row(candidate(position))));
    return Exprs.and(terms);
  }

  private Expr matches(Expr nth) {
    return Exprs.and(join.conditionOf(row(candidate(nth))));
  }

  private Expr count() {
    return byKey.value(join.keys().size() + 1);
  }

  private Expr exists(Expr nth) {
    return new Expr.Compare(Expr.Compare.Op.LT, nth, count());
  }

  /** The number of the key's nth row, from 0. */
  private Expr candidate(Expr nth) {
    return plus(byKey.value(join.keys().size()), nth);
  }

  private List<Expr> row(Expr number) {
    List<Lookup> lookups =
        slices.stream().map(slice -> executor.matching(slice, List.of(number))).toList();
    return join.row(column ->
        lookups.stream()
            .map(slice -> slice.value(1 + column))
            .reduce(RepeatingJoin::orElse)
            .orElseThrow());
  }

  private static Expr orElse(Expr value, Expr otherwise) {
    return new Expr.Coalesce(List.of(value, otherwise), value.type());
  }

  private static Expr plus(Expr one, Expr other) {
    return new Expr.Arithmetic(Expr.Arithmetic.Op.ADD, one, other, ColumnType.LONG);
  }
}
