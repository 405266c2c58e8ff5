package io.varve.query.exec.group;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Kernel;
import io.varve.query.exec.kernel.Kernels;
import io.varve.query.exec.kernel.Scratch;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates an aggregate's input, for only the rows that its FILTER takes. */
final class OperandKernels {
  private final @Nullable Kernel value;
  private final @Nullable Kernel factor;
  private final @Nullable Kernel count;
  private final @Nullable Kernel filter;
  private final boolean[] refused;
  private final Cells skipped;

  OperandKernels(Aggregate aggregate, AggregateInput input, Kernels kernels, Scratch scratch) {
    boolean comparesBits = aggregate.distinct() || aggregate.sketchesValues();
    Expr argument = input.value();
    value =
        comparesBits && argument != null
            ? kernels.buildCanonical(argument)
            : build(kernels, argument);
    factor = build(kernels, input.factor());
    count = build(kernels, input.count());
    filter = input.filter() == null ? null : kernels.buildFilter(input.filter());
    refused = scratch.mask();
    skipped = scratch.cells();
  }

  private static @Nullable Kernel build(Kernels kernels, @Nullable Expr expr) {
    return expr == null ? null : kernels.build(expr);
  }

  Operands evaluate(GroupsOfRows groups, Accumulator accumulator) {
    int rows = groups.rows();
    boolean[] skip = null;
    if (filter != null) {
      filter.evaluate(rows, null).flagUntrue(null, rows, refused);
      skip = refused;
    }
    if (factor != null && accumulator instanceof StringExtreme extreme) {
      if (skip == null) {
        Arrays.fill(refused, 0, rows, false);
      }
      extreme.screen(groups, factor.evaluate(rows, skip), refused);
      Cells values = Objects.requireNonNull(value).evaluate(rows, refused);
      return new Operands(values.values, null, null, refused);
    }
    skipped.nulls = null;
    Cells values = value == null ? skipped : value.evaluate(rows, skip);
    skipped.nullWhere(values.nulls, skip, rows);
    return new Operands(
        values.values,
        factor == null ? null : factor.evaluate(rows, skipped.nulls).values,
        count == null ? null : count.evaluate(rows, skipped.nulls).values,
        skipped.nulls);
  }
}
