package io.varve.query.sql;

import io.varve.query.sql.BoundQuery.Relation;
import io.varve.schema.Column;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/**
 * Binds a query's structure: WITH, FROM and subqueries.
 *
 * @param named the WITH queries in sight, bound only if used so that a plan reads one table
 */
record QueryBinder(Binding binding, Schemas schemas, Map<String, Supplier<BoundQuery>> named) {
  static final int MAX_STAGES = 32;

  QueryBinder(Binding binding, Schemas schemas) {
    this(binding, schemas, Map.of());
  }

  BoundQuery bind(SqlNode query) {
    return bind(query, null);
  }

  /** The parser wraps ORDER BY and LIMIT around the query that they belong to. */
  private BoundQuery bind(SqlNode query, @Nullable SqlOrderBy ending) {
    binding.size().enter();
    BoundQuery bound =
        switch (query) {
          case SqlSelect select ->
              new SelectBinder(binding, from(select.getFrom())).bind(select, ending);
          case SqlWith with -> with(with).bind(with.body, ending);
          case SqlOrderBy ordered when ending == null -> bind(ordered.query, ordered);
          case SqlOrderBy ordered ->
              new SelectBinder(binding, bind(ordered).asRelation(List.of())).bindAll(ending);
          default -> throw SqlErrors.unsupported(describe(query));
        };
    binding.size().leave();
    if (bound.stages().size() > MAX_STAGES) {
      throw SqlErrors.pastLimit("number of nested queries", MAX_STAGES);
    }
    return bound;
  }

  private static String describe(SqlNode node) {
    return switch (node.getKind()) {
      case JOIN -> "JOIN";
      case COLLECTION_TABLE -> "A table function";
      default -> node instanceof SqlCall call ? OperatorBinder.nameOf(call) : "This statement";
    };
  }

  private QueryBinder with(SqlWith with) {
    if (named.size() + with.withList.size() > MAX_STAGES) {
      throw SqlErrors.pastLimit("number of nested queries", MAX_STAGES);
    }
    QueryBinder binder = this;
    for (SqlNode item : with.withList) {
      binder = binder.naming((SqlWithItem) item);
    }
    return binder;
  }

  private QueryBinder naming(SqlWithItem item) {
    if (item.recursive.booleanValue()) {
      throw SqlErrors.unsupported("WITH RECURSIVE");
    }
    Map<String, Supplier<BoundQuery>> more = new HashMap<>(named);
    more.put(
        item.name.getSimple(),
        () -> {
          BoundQuery query = bind(item.query);
          List<String> names =
              renamed(query.names(), item.columnList == null ? List.of() : item.columnList);
          return new BoundQuery(query.source(), query.input(), query.stages(), names);
        });
    return new QueryBinder(binding, schemas, more);
  }

  private Relation from(@Nullable SqlNode from) {
    if (from == null) {
      return new Relation(new Source.Nothing(), List.of(), List.of(), null, Scope.EMPTY);
    }
    return switch (from.getKind()) {
      case IDENTIFIER -> table((SqlIdentifier) from);
      case AS -> aliased(((SqlCall) from).getOperandList());
      default -> bind(from).asRelation(List.of());
    };
  }

  private Relation aliased(List<SqlNode> operands) {
    Relation inner = from(operands.getFirst());
    Scope scope =
        new Scope(
            ((SqlIdentifier) operands.get(1)).names,
            renamed(inner.scope().names(), operands.subList(2, operands.size())),
            inner.scope().exprs());
    return new Relation(inner.source(), inner.input(), inner.stages(), inner.filter(), scope);
  }

  private static List<String> renamed(List<String> names, List<SqlNode> newNames) {
    if (!newNames.isEmpty() && newNames.size() != names.size()) {
      throw SqlErrors.invalid(
          newNames.size() + " names were given for " + names.size() + " columns");
    }
    return newNames.isEmpty()
        ? names
        : newNames.stream().map(name -> ((SqlIdentifier) name).getSimple()).toList();
  }

  private Relation table(SqlIdentifier name) {
    Supplier<BoundQuery> query = name.isSimple() ? named.get(name.getSimple()) : null;
    if (query != null) {
      return query.get().asRelation(name.names);
    }
    Source source = sourceNamed(name);
    List<Column> columns = schemas.columns(source);
    if (columns == null) {
      throw SqlErrors.invalid("Table " + source + " not found");
    }
    List<String> qualifier =
        name.isSimple() ? List.of(Source.Table.SCHEMA, name.getSimple()) : name.names;
    return new Relation(source, columns, List.of(), null, Scope.of(qualifier, columns));
  }

  /** JDBC tools may put the catalog, which is also called druid, before the schema. */
  static Source sourceNamed(SqlIdentifier name) {
    List<String> parts = name.names;
    int skipped = parts.size() == 3 && parts.getFirst().equals(Source.Table.SCHEMA) ? 1 : 0;
    String schema = String.join(".", parts.subList(skipped, parts.size() - 1));
    return schema.isEmpty() || schema.equals(Source.Table.SCHEMA)
        ? new Source.Table(parts.getLast())
        : new Source.SystemTable(schema, parts.getLast());
  }
}
