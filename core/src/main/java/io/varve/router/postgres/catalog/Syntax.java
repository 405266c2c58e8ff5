package io.varve.router.postgres.catalog;

import io.varve.router.postgres.dialect.TokenReader;
import io.varve.router.postgres.types.PgType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tree of a query on the catalog. */
final class Syntax {
  private Syntax() {}

  sealed interface Expr {}

  record Literal(@Nullable Object value, PgType type) implements Expr {}

  record Parameter(int index) implements Expr {}

  record Name(List<String> parts) implements Expr {}

  record Star(@Nullable String table) implements Expr {}

  /** An operator is a call too, and so are a subscript, a field and an array's constructor. */
  record Call(String name, List<Expr> arguments) implements Expr {
    Call(String name, Expr... arguments) {
      this(name, List.of(arguments));
    }
  }

  record Aggregate(Call call, boolean distinct, List<Order> order, @Nullable Expr filter)
      implements Expr {}

  record Windowed(String name, List<Expr> partition, List<Order> order) implements Expr {}

  record Cast(Expr value, TokenReader.TypeName type) implements Expr {}

  record Case(@Nullable Expr subject, List<Expr> whens, List<Expr> thens, Expr otherwise)
      implements Expr {}

  /** {@code left operator ANY (array)}, which is also what IN means. */
  record Quantified(String operator, boolean all, Expr left, Expr array) implements Expr {}

  enum Use {
    SCALAR,
    EXISTS,
    ARRAY
  }

  record Subquery(Use use, Query query) implements Expr {}

  record Order(Expr key, boolean descending, boolean nullsFirst) {}

  record Item(Expr value, @Nullable String alias) {}

  /** {@code columns} renames the first few. */
  record Alias(String name, List<String> columns) {}

  record With(Alias alias, Query query, boolean recursive) {}

  sealed interface Body {}

  record Query(
      List<With> with, Body body, List<Order> order, @Nullable Expr limit, @Nullable Expr offset)
      implements Body {}

  /** {@code distinctOn} is empty for a plain DISTINCT, and null for none. */
  record Select(
      @Nullable List<Expr> distinctOn,
      List<Item> items,
      @Nullable From from,
      @Nullable Expr where,
      List<Expr> groupBy,
      @Nullable Expr having)
      implements Body {}

  record Combination(String operator, boolean all, Body left, Body right) implements Body {}

  record Values(List<List<Expr>> rows) implements Body {}

  sealed interface From {}

  record Table(List<String> name, Alias alias) implements From {}

  record Derived(Query query, Alias alias) implements From {}

  record Generated(Call call, boolean numbered, Alias alias) implements From {}

  /** An outer one keeps the rows of its left side, or if {@code swapped} those of its right. */
  record Join(
      From left, From right, boolean outer, boolean swapped, @Nullable Expr on, List<String> using)
      implements From {}
}
