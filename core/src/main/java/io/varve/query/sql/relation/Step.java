package io.varve.query.sql.relation;

import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.BoundQuery.Relation;
import io.varve.segment.column.RowBatch;
import java.util.Collections;
import java.util.List;

/** A stage that has yet to be added to the relation that it reads. */
public record Step(Relation from, Select stage) {
  /** A stage over rows that are at hand. */
  public static Step over(RowBatch rows, Select stage) {
    return new Step(Relation.of(new Source.Rows(rows), Stages.unnamed(rows.types())), stage);
  }

  public BoundQuery query() {
    return from.then(List.of(stage), Collections.nCopies(stage.outputs().size(), ""));
  }
}
