package io.varve.query.sql.bind;

import io.varve.query.sql.parse.ExprSize;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query of WITH. It is bound at its first use, and later uses share what that has computed. */
final class NamedQuery {
  private final Supplier<BoundQuery> binder;
  private final ExprSize size;
  private @Nullable BoundQuery bound;
  private int terms;

  NamedQuery(Supplier<BoundQuery> binder, ExprSize size) {
    this.binder = binder;
    this.size = size;
  }

  /** Each use counts in full, since names that use each other twice stand for a vast tree. */
  BoundQuery use() {
    if (bound == null) {
      int before = size.terms();
      bound = binder.get();
      terms = size.terms() - before;
    } else {
      size.count(terms);
    }
    return bound;
  }
}
