package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.ColumnType;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query that filters and maps rows, without copying the columns that it leaves as they are.
 * The engine computes only the other outputs, and the numbers of the rows that pass. The result is
 * a view of the input beside those.
 */
final class RowMapping {
  /** Each step is one more input for the writer to merge, and longer ones leave the cache. */
  private static final int STEP_ROWS = 1 << 16;

  private static final RowBatch ROW_NUMBERS =
      RowBatch.of(
          STEP_ROWS, List.of(Vector.of(ColumnType.LONG, LongStream.range(0, STEP_ROWS).toArray())));

  private final CompiledSelect changes;
  private final Params params;
  private final int width;
  private final int computed;

  /** Where each output is, among the input's columns followed by the computed ones. */
  private final int[] places;

  RowMapping(Select select, List<ColumnType> input, Params params) {
    this.params = params;
    width = input.size();
    List<Expr> outputs = new ArrayList<>();
    places = new int[select.outputs().size()];
    for (int i = 0; i < places.length; i++) {
      if (select.outputs().get(i) instanceof Expr.ColumnRef kept) {
        places[i] = kept.index();
      } else {
        places[i] = input.size() + outputs.size();
        outputs.add(select.outputs().get(i));
      }
    }
    computed = outputs.size();
    outputs.add(new Expr.ColumnRef(input.size(), ColumnType.LONG));
    List<ColumnType> numbered = new ArrayList<>(input);
    numbered.add(ColumnType.LONG);
    changes =
        CompiledSelect.compile(selecting(select.filter(), outputs), numbered, Functions.LIBRARY);
  }

  /** Gives the rows that pass a filter, as they are. */
  static RowMapping filtering(@Nullable Expr filter, List<ColumnType> input, Params params) {
    List<Expr> all =
        IntStream.range(0, input.size())
            .<Expr>mapToObj(i -> new Expr.ColumnRef(i, input.get(i)))
            .toList();
    return new RowMapping(selecting(filter, all), input, params);
  }

  private static Select selecting(@Nullable Expr filter, List<Expr> outputs) {
    return new Select(filter, List.of(), List.of(), null, outputs, List.of(), 0, Select.NO_LIMIT);
  }

  /** About what a row of the result takes on the heap, apart from its strings. */
  int bytesPerRow() {
    return computed * Long.BYTES + Integer.BYTES;
  }

  /** Takes rows with at least the input's columns, and gives the result's with their heap bytes. */
  void run(List<BlockView> parts, Limits limits, ObjLongConsumer<BlockView> result) {
    Pass pass = new Pass(limits, result);
    for (BlockView part : parts) {
      BlockView input = part.project(IntStream.range(0, width).toArray());
      for (int from = 0; from < input.rows(); ) {
        from += pass.step(input.slice(from, Math.min(input.rows(), from + pass.stepRows)));
      }
    }
  }

  /** One scan takes all of a piece's steps, so that it reuses its buffers. */
  private final class Pass {
    private final Limits limits;
    private final ObjLongConsumer<BlockView> result;
    private Scan scan;
    private int stepRows = STEP_ROWS;

    /** The rows that the scan's row numbers refer to. */
    private BlockView step = BlockView.of(ROW_NUMBERS);

    /** The last of them that gave output. They come in order, so those before it are done. */
    private int last;

    /** How many rows of the result that one has given. With UNNEST, more may follow. */
    private long given;

    /** How many of those a new scan has yet to give again. */
    private long repeats;

    private boolean writing;

    Pass(Limits limits, ObjLongConsumer<BlockView> result) {
      this.limits = limits;
      this.result = result;
      scan = changes.stream(params, limits, this::join);
    }

    /** Returns how many rows it got through: not all, if their strings were too long at once. */
    int step(BlockView rows) {
      step = rows;
      last = 0;
      repeats = given;
      try {
        scan.add(rows.beside(ROW_NUMBERS));
        scan.drain();
        given = 0;
        return rows.rows();
      } catch (VarveException failure) {
        if (writing || failure.code() != ErrorCode.TOO_LARGE || rows.rows() == 1) {
          throw failure;
        }
        stepRows = rows.rows() / 2;
        scan = changes.stream(params, limits, this::join);
        return last;
      }
    }

    private void join(RowBatch changed) {
      long[] numbers = changed.column(computed).values();
      int from = (int) Math.min(repeats, numbers.length);
      repeats -= from;
      if (from == numbers.length) {
        return;
      }
      int[] passed = new int[numbers.length];
      for (int i = from; i < passed.length; i++) {
        passed[i] = (int) numbers[i];
      }
      RowBatch values =
          RowBatch.of(
              passed.length, IntStream.range(0, computed).mapToObj(changed::column).toList());
      BlockView rows = step.take(passed).beside(values).project(places);
      writing = true;
      result.accept(
          from == 0 ? rows : rows.slice(from, passed.length),
          values.heapBytes() + (long) passed.length * Integer.BYTES);
      writing = false;
      int end = passed[passed.length - 1];
      given = end == last ? given : 0;
      last = end;
      for (int i = passed.length - 1; i >= from && passed[i] == last; i--) {
        given++;
      }
    }
  }
}
