package io.varve.query.sql.bind;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.FilterNames;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Binds a tenant's filters. Their values are slots of the query, so tenants whose filters differ
 * only in values share plans, on routers and on stores.
 */
record RowFilters(Binding query) {
  private static final int MAX_CACHED_CHARACTERS = 1 << 20;

  /** Each new shape of a tenant's queries binds its filters again. */
  private static final Cache<String, SqlNode> PARSED =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .<String, SqlNode>weigher((text, _) -> text.length())
          .executor(Runnable::run)
          .build();

  boolean hides(Source source) {
    Lexed lexed = query.statement();
    return lexed.tenant() != null
        && source instanceof Source.Table table
        && !lexed.filters.containsKey(table.table());
  }

  /** A table that is hidden gives the same error as one that does not exist. */
  static VarveException notFound(Source source) {
    return SqlErrors.invalid(
        "Table "
            + (source instanceof Source.Table table ? table.spelled() : source)
            + " not found");
  }

  /** What a table's rows must meet before anything else reads them, or null for all rows. */
  @Nullable Expr of(Scan scan) {
    Source source = scan.source();
    if (hides(source) && !query.views().readThrough(source)) {
      throw notFound(source);
    }
    return of(source, () -> scopeOf(scan.definition()));
  }

  /** The filter that the tenant has under another of a table's names, if any. */
  @Nullable Expr under(String name, Scan scan) {
    return of(new Source.Table(name), () -> scopeOf(scan.definition()));
  }

  /** The same for a table or a view that has some columns. */
  @Nullable Expr of(Source source, Supplier<Scope> columns) {
    Lexed filter =
        source instanceof Source.Table table ? query.statement().filters.get(table.table()) : null;
    if (filter == null) {
      return null;
    }
    try {
      Expr condition = bind(filter, columns.get(), query.literals());
      return condition.equals(Exprs.TRUE) ? null : condition;
    } catch (VarveException misfit) {
      if (misfit.code() == ErrorCode.TIMEOUT || misfit.code() == ErrorCode.CANCELLED) {
        throw misfit;
      }
      throw SqlErrors.unusableFilter(source.toString(), misfit);
    }
  }

  private static Scope scopeOf(List<Column> columns) {
    Map<String, Integer> meanings = FilterNames.meaningsIn(columns);
    meanings.values().removeIf(id -> id == FilterNames.UNUSABLE);
    return new Scope(
        List.of(),
        List.copyOf(meanings.keySet()),
        meanings.values().stream().map(id -> Typed.reference(id, columns.get(id))).toList());
  }

  /** The caller chooses a query's zone and its current time, so neither may bear on a filter. */
  private Expr bind(Lexed filter, Scope columns, Literals literals) {
    Binding own =
        new Binding(
            query.statement(),
            literals,
            new Coercion(SqlQuery.DEFAULT_ZONE, literals, Coercion.Use.QUERY),
            new ExprSize(),
            query.views(),
            query.slips());
    SqlNode parsed = PARSED.get(filter.shape.text(), _ -> Parser.condition(filter));
    Expr condition =
        TimePredicates.simplify(ExprBinder.ofRows(own, "a filter", columns).condition(parsed));
    Expr now = literals.now();
    if (Subquery.isIn(condition)
        // A filter runs on everyone's rows, so its errors could quote anyone's values.
        || Exprs.mayFail(condition)
        || Exprs.contains(condition, now::equals)) {
      throw SqlErrors.invalid(
          "It may only compare columns and constants: no subquery, function of a column or current time");
    }
    literals.requireComputable(condition);
    return condition;
  }
}
