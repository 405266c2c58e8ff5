package io.varve.query.sql.bind;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of one clause: names and literals here, and calls in its helpers.
 *
 * @param clause the clause's name, for messages
 * @param aliases names that hide the input's columns
 * @param grouping where aggregates go, or null where none is allowed
 * @param windowing where window functions go, or null where none is allowed
 * @param sharing whether equal literals must give equal expressions, to match those of GROUP BY
 */
record ExprBinder(
    QueryBinder queries,
    String clause,
    Scope input,
    Scope aliases,
    @Nullable Grouping grouping,
    @Nullable Windowing windowing,
    boolean sharing) {
  private static final int MAX_CONSTANT_TEXT = 1000;

  /** For a clause that sees only the input's rows, such as WHERE. */
  static ExprBinder ofRows(QueryBinder queries, String clause, Scope input) {
    return new ExprBinder(queries, clause, input, Scope.EMPTY, null, null, queries.sharing());
  }

  /** For a clause whose subqueries may name no table. */
  static ExprBinder ofRows(Binding binding, String clause, Scope input) {
    return ofRows(new QueryBinder(binding, _ -> null), clause, input);
  }

  Binding binding() {
    return queries.binding();
  }

  ExprBinder insideWindow() {
    return new ExprBinder(
        queries, "another window function", input, Scope.EMPTY, grouping, null, sharing);
  }

  ExprBinder insideAggregate() {
    return new ExprBinder(
        queries,
        "another aggregate",
        grouping == null ? input : grouping.rows(),
        Scope.EMPTY,
        null,
        null,
        sharing);
  }

  Coercion coercion() {
    return binding().coercion();
  }

  Blanks blanks() {
    return coercion().blanks();
  }

  Expr bind(SqlNode node) {
    binding().size().enter();
    binding().checkIn();
    Expr bound =
        switch (node) {
          case SqlIdentifier name -> identifier(name);
          case SqlLiteral literal -> literal(literal);
          case SqlCall call when call.isA(SqlKind.QUERY) -> new SubqueryBinder(this).scalar(call);
          case SqlCall call ->
              asKey(call, coercion().numbers().marked(new OperatorBinder(this).bind(call)));
          default -> throw SqlErrors.unsupported("This expression in " + clause);
        };
    binding().size().leave();
    return binding().size().checked(bound);
  }

  private Expr asKey(SqlCall call, Expr bound) {
    return grouping == null ? bound : grouping.written(call, aliases, bound);
  }

  Expr bind(SqlNode node, ColumnType type) {
    return coercion().cast(bind(node), type);
  }

  List<Expr> bindAll(List<SqlNode> nodes) {
    return nodes.stream().map(this::bind).toList();
  }

  Expr condition(SqlNode node) {
    return coercion().condition(bind(node), clause);
  }

  /** The value of a constant that shapes the plan, such as a period or a limit. */
  Value constant(SqlNode node, ColumnType type, String use) {
    Expr expr = ofRows(queries, use, input).bind(node, type);
    if (!Exprs.isConstant(expr)) {
      throw SqlErrors.invalid(use + " must be a constant");
    }
    return binding().literals().pin(expr);
  }

  /**
   * For one that may not be null. {@code example} stands in for a parameter that has no value yet.
   */
  Value constant(SqlNode node, Value example, String use) {
    Value value = constant(node, example.type(), use);
    return value.missing() && blanks().exist() ? example : value;
  }

  /** Text that becomes a part of the plan, which holds a copy for each use. */
  String constantText(SqlNode node, String example, String use) {
    String text = longConstantText(node, example, use);
    if (text.length() > MAX_CONSTANT_TEXT) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, use + " is past the limit of " + MAX_CONSTANT_TEXT + " characters");
    }
    return text;
  }

  String longConstantText(SqlNode node, String example, String use) {
    String text = constant(node, Value.ofString(example), use).text();
    if (text == null) {
      throw SqlErrors.invalid(use + " cannot be null");
    }
    return text;
  }

  /** What COUNT counts for a star, or null for every row. A side of a join may lack some. */
  @Nullable Expr countedBy(SqlIdentifier star) {
    Scope table = input.qualified(star.names.subList(0, star.names.size() - 1));
    Scope.Presence presence = table.presence();
    if (!presence.optional()) {
      return null;
    }
    if (presence.time() < 0) {
      throw SqlErrors.invalid(
          "An outer join may lack a row of %s: count a column of it that is never null, or else *"
              .formatted(star.names.getFirst()));
    }
    return table.exprs().get(presence.time());
  }

  Expr slot(int slot) {
    Expr blank = blanks().at(slot, queries.inFrom());
    if (blank != null) {
      return blank;
    }

    return sharing ? binding().literals().shared(slot) : binding().literals().separate(slot);
  }

  private Expr identifier(SqlIdentifier identifier) {
    if (identifier.isStar()) {
      throw SqlErrors.invalid("* can stand only in a select list, or in COUNT(*)");
    }
    List<String> parts = identifier.names;
    String name = parts.getLast();
    if (queries.around().stream().anyMatch(outer -> outer.has(parts))
        && !input.has(parts)
        && !aliases.has(parts)) {
      throw SqlErrors.invalid(
          "A correlated subquery must be an EXISTS that only filters rows, and may read the query just around it only in its WHERE. This one reads %s otherwise: write a JOIN or IN (SELECT ...)"
              .formatted(String.join(".", parts)));
    }
    Scope table = input.qualified(parts.subList(0, parts.size() - 1));
    Expr found = identifier.isSimple() ? aliases.find(name) : null;
    if (found == null && table.find(name) == null && !identifier.isComponentQuoted(0)) {
      found = niladic(name.toUpperCase(Locale.ROOT));
    }
    return found == null ? table.require(name) : found;
  }

  /** A function that is called without parentheses. */
  @Nullable Expr niladic(String name) {
    return switch (name) {
      case "CURRENT_TIMESTAMP", "NOW" -> binding().literals().now();
      case "LOCALTIMESTAMP" ->
          coercion().postgres()
              ? Typed.clock(binding().literals().now())
              : binding().literals().now();
      case "CURRENT_DATE" -> new TimeBinder(this).day(binding().literals().now());
      case "PI" -> new Expr.Literal(Value.ofDouble(Math.PI));
      default -> null;
    };
  }

  private Expr literal(SqlLiteral literal) {
    int slot = Literals.slotOf(literal);
    return switch (literal) {
      case SqlNumericLiteral number when number.intValue(false) < 0 -> negate(slot(slot));
      case SqlLiteral _ when slot >= 0 -> slot(slot);
      case SqlCharStringLiteral text -> Exprs.of(text.getValueAs(String.class));
      case SqlUnknownLiteral typed -> typedLiteral(typed);
      default -> keywordLiteral(literal);
    };
  }

  Expr negate(Expr number) {
    return coercion().arithmetic(Expr.Arithmetic.Op.MULTIPLY, number, Exprs.of(-1));
  }

  private Expr typedLiteral(SqlUnknownLiteral literal) {
    if (!Set.of("TIMESTAMP", "TIMESTAMP WITH TIME ZONE", "DATE").contains(literal.tag)) {
      throw SqlErrors.unsupported("A literal of the type " + literal.tag);
    }
    Expr text = slot(Literals.slotOf(literal.getValue()));
    if (literal.tag.equals("DATE")) {
      return Typed.date(coercion().cast(text, ColumnType.TIMESTAMP));
    }
    Expr time =
        Exprs.call(
            Comparisons.TIME_LITERAL, ColumnType.TIMESTAMP, text, Exprs.of(coercion().zone()));
    return literal.tag.equals("TIMESTAMP") ? Typed.clock(time) : time;
  }

  private static Expr keywordLiteral(SqlLiteral literal) {
    return switch (literal.getTypeName()) {
      case NULL -> Exprs.NULL;
      case BOOLEAN ->
          new Expr.Literal(
              literal.getValue() instanceof Boolean value
                  ? Value.ofBoolean(value)
                  : Value.nullOf(ColumnType.BOOLEAN));
      default ->
          throw IntervalBinder.isInterval(literal)
              ? IntervalBinder.misplaced()
              : SqlErrors.unsupported("A literal of the type " + literal.getTypeName());
    };
  }
}
