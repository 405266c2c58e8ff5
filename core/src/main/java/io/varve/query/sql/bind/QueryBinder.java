package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.timeline.NamedSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnnestOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/**
 * Binds a query's structure: WITH and FROM.
 *
 * @param named the WITH queries in sight
 * @param inFrom whether the query around this one may yet exclude its rows
 * @param around the columns of the queries whose expressions hold this one, which it cannot read
 * @param sharing whether equal literals must give equal expressions, as in a subquery that may be a
 *     key of GROUP BY
 */
public record QueryBinder(
    Binding binding,
    Schemas schemas,
    Map<String, NamedQuery> named,
    boolean inFrom,
    List<Scope> around,
    boolean sharing) {
  static final int MAX_STAGES = 32;

  private static final String LOOKUP_SCHEMA = "lookup";
  private static final List<String> LOOKUP_COLUMNS = List.of("k", "v");

  public QueryBinder(Binding binding, Schemas schemas) {
    this(binding, schemas, Map.of(), false, List.of(), false);
  }

  /** For a subquery in an expression over some columns. */
  QueryBinder inside(Scope columns, boolean shares) {
    return new QueryBinder(
        binding,
        schemas,
        named,
        inFrom,
        Stream.concat(around.stream(), Stream.of(columns)).toList(),
        shares);
  }

  public BoundQuery bind(SqlNode query) {
    return bind(query, null);
  }

  /** The parser wraps ORDER BY and LIMIT around the query that they belong to. */
  private BoundQuery bind(SqlNode query, @Nullable SqlOrderBy ending) {
    binding.size().enter();
    BoundQuery bound =
        switch (query) {
          case SqlSelect select -> select(select, from(select.getFrom()), ending);
          case SqlWith with -> with(with).bind(with.body, ending);
          case SqlOrderBy ordered when ending == null -> bind(ordered.query, ordered);
          case SqlOrderBy ordered ->
              new SelectBinder(this, bind(ordered).asRelation(List.of())).bindAll(false, ending);
          case SqlCall set when set.isA(SqlKind.SET_QUERY) -> new SetBinder(this).bind(set, ending);
          case SqlCall rows when rows.getKind() == SqlKind.VALUES ->
              new SelectBinder(this, new ValuesBinder(binding).bind(rows)).bindAll(false, ending);
          default -> throw SqlErrors.unsupported(describe(query));
        };
    binding.size().leave();
    if (bound.depth() > MAX_STAGES) {
      throw SqlErrors.pastLimit("number of nested queries", MAX_STAGES);
    }
    return bound;
  }

  BoundQuery select(SqlSelect select, Relation from, @Nullable SqlOrderBy ending) {
    BoundQuery query =
        new SelectBinder(this, from, select.getWindowList(), ConstantKeys.of(select, from.scope()))
            .bind(select, ending);
    var whole = new BoundQuery(Correlations.joined(query.last(), from.rows()), query.names());
    return inFrom || !around.isEmpty() ? whole.nested(binding.coercion()) : whole;
  }

  private static String describe(SqlNode node) {
    return switch (node.getKind()) {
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
    Map<String, NamedQuery> more = new HashMap<>(named);
    more.put(item.name.getSimple(), new NamedQuery(() -> definition(item), binding.size()));
    return new QueryBinder(binding, schemas, more, inFrom, around, sharing);
  }

  private BoundQuery definition(SqlWithItem item) {
    BoundQuery query = ofFrom().bind(item.query);
    List<String> names =
        renamed(query.names(), item.columnList == null ? List.of() : item.columnList);
    return new BoundQuery(query.last(), names);
  }

  private QueryBinder ofFrom() {
    return new QueryBinder(binding, schemas, named, true, around, sharing);
  }

  Relation from(@Nullable SqlNode from) {
    if (from == null) {
      return Relation.of(new Scan(new Source.Nothing(), List.of()), Scope.EMPTY);
    }
    return switch (from.getKind()) {
      case IDENTIFIER -> table((SqlIdentifier) from);
      case AS -> aliased(((SqlCall) from).getOperandList());
      case JOIN -> join((SqlJoin) from);
      default -> ofFrom().bind(from).asRelation(List.of());
    };
  }

  private Relation join(SqlJoin join) {
    requireOneMeaning(join);
    binding.size().enter();
    Relation joined =
        withoutAlias(join.getRight()) instanceof SqlCall call && call.getKind() == SqlKind.UNNEST
            ? unnest(join, call)
            : new JoinBinder(this, join, from(join.getLeft()), from(join.getRight())).bind();
    binding.size().leave();
    return joined;
  }

  private static SqlNode withoutAlias(SqlNode table) {
    return table.getKind() == SqlKind.AS ? ((SqlCall) table).operand(0) : table;
  }

  private Relation unnest(SqlJoin join, SqlCall call) {
    List<SqlNode> alias = ((SqlCall) join.getRight()).getOperandList();
    if ((join.getJoinType() != JoinType.CROSS && join.getJoinType() != JoinType.COMMA)
        || join.isNatural()
        || join.getCondition() != null
        || ((SqlUnnestOperator) call.getOperator()).withOrdinality
        || call.operandCount() != 1
        || alias.size() != 3) {
      throw SqlErrors.invalid("Expected CROSS JOIN UNNEST(array) AS name(column)");
    }
    Relation rows = from(join.getLeft());
    Stage input = rows.giving(rows.scope().reachable());
    Scope columns = rows.scope().with(Exprs.references(input.columns()));
    Expr array = ExprBinder.ofRows(this, "UNNEST", columns).bind(call.operand(0));
    ColumnType type = NestedBinder.typeOf(array, "UNNEST").elementType();
    if (Exprs.isConstant(array)) {
      throw SqlErrors.unsupported("UNNEST of a constant array");
    }
    Unnest unnest = new Unnest(input, Typed.bare(array), type);
    Scope element =
        new Scope(
            ((SqlIdentifier) alias.get(1)).names,
            List.of(((SqlIdentifier) alias.getLast()).getSimple()),
            List.of(unnest.columns().getLast()));
    return Relation.of(unnest, Scope.joined(columns, element, List.of(), List.of()));
  }

  /** Refuses what the parser reads otherwise than other databases do. */
  private static void requireOneMeaning(SqlJoin join) {
    for (SqlNode left = join.getLeft();
        join.getJoinType().generatesNullsOnLeft() && left instanceof SqlJoin earlier;
        left = earlier.getLeft()) {
      if (earlier.getJoinType() == JoinType.COMMA) {
        throw SqlErrors.invalid(
            "A RIGHT or FULL JOIN cannot follow a comma: put it in a subquery, or write CROSS JOIN");
      }
    }
  }

  /**
   * A table as Druid's lookups look: the columns k and v, with one row for each key. They are the
   * table's own of those names, or else its first two. Of a key's values, the latest counts, even
   * if it is null.
   */
  Relation lookupTable(String name) {
    Relation table = relation(new Source.Table(name), List.of(name));
    if (binding.views().isView(name, schemas)) {
      throw SqlErrors.invalid(
          "A lookup must be a table, and " + name + " is a view: join it instead");
    }
    Scope columns = table.scope();
    boolean named = columns.names().containsAll(LOOKUP_COLUMNS);
    int first = columns.names().contains(Column.TIME.name()) ? 1 : 0;
    if (columns.names().size() < first + 2) {
      throw SqlErrors.invalid(
          "The table " + name + " needs a key column and a value column to be a lookup");
    }
    Expr key = named ? columns.require("k") : columns.exprs().get(first);
    Expr value = named ? columns.require("v") : columns.exprs().get(first + 1);
    Expr time = Typed.reference(0, Column.TIME);
    Aggregate latest =
        Aggregate.of(Aggregate.Kind.LATEST, value).orderedBy(SortKey.of(time, false));
    Aggregate lastSet =
        new Aggregate(Aggregate.Kind.MAX, time, false, new Expr.Not(new Expr.IsNull(value)), 0);
    Select stage =
        Stages.group(
            null, List.of(key), List.of(latest, lastSet, Aggregate.of(Aggregate.Kind.MAX, time)));
    List<Expr> row = stage.outputs();
    Expr current =
        new Expr.Case(
            List.of(new Expr.Compare(Expr.Compare.Op.EQ, row.get(2), row.get(3))),
            List.of(row.get(1)),
            Exprs.nullOf(value.type()),
            value.type());
    List<Expr> outputs = List.of(row.getFirst(), Typed.like(value, current));
    return new BoundQuery(
            new Stage(table.rows(), Stages.withOutputs(stage, outputs)), LOOKUP_COLUMNS)
        .asRelation(List.of(LOOKUP_SCHEMA, name));
  }

  private Relation aliased(List<SqlNode> operands) {
    Relation inner = from(operands.getFirst());
    Scope scope =
        new Scope(
            ((SqlIdentifier) operands.get(1)).names,
            renamed(inner.scope().names(), operands.subList(2, operands.size())),
            inner.scope().exprs());
    return new Relation(inner.rows(), inner.filter(), scope, inner.order());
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

  /** The lexer has made a last part of any {@code AT SNAPSHOT}. */
  private Relation table(SqlIdentifier name) {
    if (!name.isSimple() && name.names.getLast().startsWith(NamedSnapshot.AT)) {
      return tableAt(name.skipLast(1), name.names.getLast());
    }
    NamedQuery query = name.isSimple() ? named.get(name.getSimple()) : null;
    if (query != null) {
      return query.use().asRelation(name.names);
    }
    if (name.names.size() == 2 && name.names.getFirst().equals(LOOKUP_SCHEMA)) {
      return lookupTable(name.names.getLast());
    }
    return relation(
        sourceNamed(name),
        name.isSimple() ? List.of(Source.Table.SCHEMA, name.getSimple()) : name.names);
  }

  private Relation tableAt(SqlIdentifier name, String ending) {
    if ((name.isSimple() && named.containsKey(name.getSimple()))
        || !(sourceNamed(name) instanceof Source.Table table)) {
      throw SqlErrors.invalid(
          "AT SNAPSHOT must follow the name of a table, and " + name + " is none");
    }
    return relation(
        new Source.Table(table.name() + ending), List.of(Source.Table.SCHEMA, table.name()));
  }

  private Relation relation(Source source, List<String> qualifier) {
    return binding.views().relation(binding, schemas, source, qualifier);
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
