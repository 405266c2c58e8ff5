package io.varve.query.function;

import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;

import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.ThetaText;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.apache.datasketches.theta.ThetaSetOperation;
import org.apache.datasketches.theta.ThetaSketch;

/** Set operations on what DS_THETA gives. The binder lets no other text reach them. */
final class ThetaSketches {
  private ThetaSketches() {}

  static List<Overload> all() {
    return List.of(
        Overload.of(
            "$THETA_SKETCH_ESTIMATE",
            DOUBLE,
            List.of(STRING),
            (in, out) -> out.setDouble(ThetaText.read(in.getString(0)).getEstimate())),
        Overload.of(
            "$THETA_SKETCH_ESTIMATE_WITH_ERROR_BOUNDS",
            STRING,
            List.of(STRING, LONG),
            ThetaSketches::bounds),
        operation(
            "UNION",
            (one, other) ->
                ThetaSetOperation.builder()
                    .setNominalEntries(
                        Math.max(16, one.getRetainedEntries() + other.getRetainedEntries()))
                    .buildUnion()
                    .union(one, other)),
        operation(
            "INTERSECT",
            (one, other) -> ThetaSetOperation.builder().buildIntersection().intersect(one, other)),
        operation(
            "NOT", (one, other) -> ThetaSetOperation.builder().buildANotB().aNotB(one, other)));
  }

  /** A null, as from an outer join, is the empty set. */
  private static Overload operation(String name, BinaryOperator<ThetaSketch> combine) {
    return Overload.of(
            "$THETA_SKETCH_" + name,
            STRING,
            List.of(STRING),
            (in, out) ->
                out.setString(
                    ThetaText.of(
                        IntStream.range(0, in.count())
                            .mapToObj(i ->
                                in.isNull(i) ? ThetaText.EMPTY : ThetaText.read(in.getString(i)))
                            .reduce((one, other) -> {
                              in.checkIn();
                              return combine.apply(one, other);
                            })
                            .orElseThrow())))
        .repeating()
        .acceptingNulls();
  }

  private static void bounds(ScalarFunction.Arguments in, ScalarFunction.Result out) {
    ThetaSketch sketch = ThetaText.read(in.getString(0));
    if (in.getLong(1) < 1 || in.getLong(1) > 3) {
      throw Functions.invalid("The bounds of a sketch take 1, 2 or 3 standard deviations");
    }
    int deviations = (int) in.getLong(1);
    out.setString(
        "{\"estimate\":%s,\"highBound\":%s,\"lowBound\":%s,\"numStdDev\":%s}"
            .formatted(
                sketch.getEstimate(),
                sketch.getUpperBound(deviations),
                sketch.getLowerBound(deviations),
                deviations));
  }
}
