package io.varve.query.sql.relation;

import io.varve.query.plan.Select;

/** A source that is computed from other queries, once it is known what is wanted of it. */
non-sealed interface DerivedSource extends Source {
  /** The rows that a stage over this source needs, and what is then left of that stage. */
  Step resolve(Select stage, Evaluation evaluation);
}
