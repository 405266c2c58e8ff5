package io.varve.query.sql.relation;

import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Constants;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.parse.Lexed;
import io.varve.schema.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A plan for every query of one shape and zone whose slots meet its assumptions. */
public record Template(
    Source source,
    List<Column> input,
    List<Select> stages,
    List<Constants.Recipe> recipes,
    List<Column> columns,
    boolean explain,
    Literals.Assumptions assumptions) {

  /** For a query that is bound again each time, so only its columns are of use. */
  public Template asCompound() {
    return new Template(
        new Source.Compound(),
        List.of(),
        List.of(),
        List.of(),
        columns,
        explain,
        Literals.Assumptions.NONE);
  }

  /** For a query that is {@link Evaluation#resolved}. */
  public static Template of(BoundQuery query, Literals literals, boolean explain) {
    Constants constants = new Constants();
    List<Select> stages =
        query.stages().stream()
            .map(stage -> Exprs.map(stage, expr -> constants.lift(Labels.stripped(expr))))
            .toList();
    List<Column> columns =
        IntStream.range(0, query.names().size())
            .mapToObj(
                i -> Labels.column(query.names().get(i), query.stages().getLast().outputs().get(i)))
            .toList();
    return new Template(
        query.source(),
        query.input(),
        stages,
        constants.recipes(),
        columns,
        explain,
        literals.assumptions());
  }

  public boolean fits(Lexed query, Schemas schemas) {
    return assumptions.holdFor(query.slots)
        && (source instanceof Source.Nothing
            || source instanceof Source.Compound
            || input.equals(schemas.columns(source)));
  }

  public PlannedQuery fill(Lexed query) {
    Value[] values = new Value[recipes.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = recipes.get(i).apply(query.slots);
    }
    return new PlannedQuery(
        source, input, stages, new Params(Arrays.asList(values)), columns, explain);
  }
}
