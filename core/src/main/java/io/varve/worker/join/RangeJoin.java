package io.varve.worker.join;

import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.HashJoin;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.Segment;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.RowWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Joins two tables that share a clustering key, range by range of that key, where their rows lie.
 * Only the ranges in which both sides are too large for a thread go by way of the disk.
 *
 * @param key the place of that key among the join's
 */
record RangeJoin(PieceJoin pieces, int key, List<Segment> lefts, List<Segment> rights) {

  /** A guess at what a string takes beside its code. */
  private static final int BYTES_A_STRING = 24;

  /** The place among a join's keys of one by which both its tables are clustered, or -1. */
  static int sharedKey(Source.Joined join, Tables tables) {
    return IntStream.range(0, join.shape().keys())
        .filter(key -> isClusteringKey(join.left(), key, tables))
        .filter(key -> isClusteringKey(join.right(), key, tables))
        .findFirst()
        .orElse(-1);
  }

  private static boolean isClusteringKey(PlannedQuery side, int output, Tables tables) {
    return side.source() instanceof Source.Table
        && Flows.mapsRows(side)
        && side.stages().getFirst().outputs().get(output) instanceof Expr.ColumnRef column
        && column.type() != ColumnType.DOUBLE
        && column.index() == tables.keyColumn(side);
  }

  void run() {
    boolean left = rowsOf(lefts) <= rowsOf(rights);
    Queue<KeyRanges.Range> crowded = new ConcurrentLinkedQueue<>();
    Tasks.forEach(
        pieces.room().pool(),
        ranges(left),
        range -> {
          PieceJoin.Piece smaller = piece(left, range, segmentsOf(left));
          PieceJoin.Piece larger = piece(!left, range, segmentsOf(!left));
          if (!pieces.joinIfItFits(left, smaller, larger)
              && !pieces.joinIfItFits(!left, /* held= */ larger, /* streamed= */ smaller)) {
            crowded.add(range);
          }
        });
    if (!crowded.isEmpty()) {
      pieces.shuffle(rows(true, crowded), rows(false, crowded), left, true);
    }
  }

  private List<KeyRanges.Range> ranges(boolean holdsLeft) {
    HashJoin.Shape shape = pieces.join().shape();
    long rowBytes =
        (holdsLeft ? shape.left() : shape.right())
            .stream()
                .mapToLong(type -> Long.BYTES + (type == ColumnType.STRING ? BYTES_A_STRING : 0))
                .sum();
    long fitting = pieces.room().sideBytes() / pieces.bytesToHold(holdsLeft, 1, rowBytes);
    long fair = rowsOf(segmentsOf(!holdsLeft)) / pieces.room().tasks();
    KeyRanges ranges = new KeyRanges();
    for (boolean left : List.of(true, false)) {
      Expr.ColumnRef column = (Expr.ColumnRef) planOf(left).stages().getFirst().outputs().get(key);
      long rows = Math.max(1, left == holdsLeft ? fitting : fair);
      ranges.sample(segmentsOf(left), column.index(), column.type(), rows);
    }
    return ranges.ranges();
  }

  private Shuffle.Rows rows(boolean left, Collection<KeyRanges.Range> ranges) {
    WorkerPool pool = pieces.room().pool();
    long share = Math.ceilDiv(rowsOf(segmentsOf(left)), pieces.room().tasks());
    List<List<Segment>> groups = BinPacking.of(segmentsOf(left), Segment::rows, share);
    return writers -> {
      Lanes<RowWriter> lanes = Lanes.of(writers);
      Tasks.forEach(
          pool,
          groups,
          group ->
              lanes.use(writer ->
                  ranges.forEach(range -> piece(left, range, group).giveTo(writer::addPacked))));
      lanes.end(pool);
    };
  }

  private PieceJoin.Piece piece(boolean left, KeyRanges.Range range, List<Segment> segments) {
    PlannedQuery side = planOf(left);
    Select whole = side.stages().getFirst();
    List<Expr> terms = new ArrayList<>(Exprs.termsOf(whole.filter()));
    terms.addAll(range.termsOn(whole.outputs().get(key)));
    return taker -> {
      Scan scan =
          CompiledSelect.compile(
              Stages.withFilter(whole, Exprs.and(terms)),
              side.input().stream().map(Column::type).toList(),
              Functions.LIBRARY)
              .stream(side.params(), pieces.room().share(), taker);
      segments.forEach(scan::add);
      scan.finish();
    };
  }

  private PlannedQuery planOf(boolean left) {
    return left ? pieces.join().left() : pieces.join().right();
  }

  private List<Segment> segmentsOf(boolean left) {
    return left ? lefts : rights;
  }

  private static long rowsOf(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::rows).sum();
  }
}
