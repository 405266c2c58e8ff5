package io.varve.query.sql.bind;

import io.varve.query.sql.parse.ExprSize;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A query of WITH. It is bound at its first use, and later uses share its operators. */
final class NamedQuery {
  private final Supplier<BoundQuery> binder;
  private final ExprSize size;
  private @Nullable BoundQuery bound;
  private int terms;
  private int height;

  NamedQuery(Supplier<BoundQuery> binder, ExprSize size) {
    this.binder = binder;
    this.size = size;
  }

  /** Each use counts in full, since names that use each other twice stand for a vast tree. */
  BoundQuery use() {
    if (bound == null) {
      int before = size.terms();
      height = size.heightOf(() -> bound = binder.get());
      terms = size.terms() - before;
    } else {
      size.count(terms);
      size.reach(height);
    }
    return Objects.requireNonNull(bound);
  }
}
