package io.varve.router.sql;

import io.varve.base.Texts;
import io.varve.query.function.Lookups;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.query.sql.relation.PlannedQuery;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;

/** Spells a plan's stages much as SQL would, with each constant already computed. */
record PlanText(IntFunction<String> columns, Params params) {
  /**
   * Each clause is cut to this, since a short plan may repeat a long constant or key very often.
   */
  private static final int MAX_LENGTH = 10_000;

  static List<String> stagesOf(PlannedQuery plan) {
    List<String> stages = new ArrayList<>();
    IntFunction<String> columns = i -> plan.input().get(i).name();
    for (Select stage : plan.stages()) {
      stages.add(new PlanText(columns, plan.params()).of(stage));
      columns = i -> "#" + (i + 1);
    }
    return stages;
  }

  String of(Select stage) {
    PlanText after = stage.grouped() ? overGroups(stage) : this;
    List<String> clauses = new ArrayList<>(List.of("SELECT " + after.of(stage.outputs(), ", ")));
    if (stage.filter() != null) {
      clauses.add("WHERE " + of(stage.filter()));
    }
    if (!stage.groupBy().isEmpty()) {
      clauses.add("GROUP BY " + of(stage.groupBy(), ", "));
    }
    if (stage.having() != null) {
      clauses.add("HAVING " + after.of(stage.having()));
    }
    if (!stage.order().isEmpty()) {
      clauses.add(
          "ORDER BY " + joined(stage.order().size(), i -> after.of(stage.order().get(i)), ", "));
    }
    if (stage.limit() != Select.NO_LIMIT) {
      clauses.add("LIMIT " + stage.limit());
    }
    if (stage.offset() > 0) {
      clauses.add("OFFSET " + stage.offset());
    }
    return String.join(" ", clauses);
  }

  private PlanText overGroups(Select stage) {
    int keys = stage.groupBy().size();
    return new PlanText(
        i -> i < keys ? of(stage.groupBy().get(i)) : of(stage.aggregates().get(i - keys)), params);
  }

  String of(SortKey key) {
    String nulls =
        key.nullsFirst() != key.descending()
            ? ""
            : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return of(key.expr()) + (key.descending() ? " DESC" : "") + nulls;
  }

  private String of(Aggregate aggregate) {
    return "%s(%s%s%s)%s"
        .formatted(
            aggregate.kind(),
            aggregate.distinct() ? "DISTINCT " : "",
            aggregate.argument() == null ? "*" : of(aggregate.argument()),
            aggregate.kind() == Aggregate.Kind.APPROX_QUANTILE
                ? ", " + aggregate.fraction()
                : aggregate.order() == null ? "" : " ORDER BY " + of(aggregate.order()),
            aggregate.filter() == null ? "" : " FILTER (WHERE " + of(aggregate.filter()) + ")");
  }

  private String of(List<Expr> exprs, String separator) {
    return joined(exprs.size(), i -> of(exprs.get(i)), separator);
  }

  /** It does not even spell the items that would be cut off. */
  private static String joined(int count, IntFunction<String> item, String separator) {
    StringJoiner text = new StringJoiner(separator);
    for (int i = 0; i < count && text.length() <= MAX_LENGTH; i++) {
      text.add(item.apply(i));
    }
    return Texts.abbreviate(text.toString(), MAX_LENGTH);
  }

  String of(Expr expr) {
    return Texts.abbreviate(spelled(expr), MAX_LENGTH);
  }

  private String spelled(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef e -> columns.apply(e.index());
      case Expr.Literal e -> of(e.value());
      case Expr.Param e -> of(params.get(e.index()));
      case Expr.Arithmetic e -> "(" + of(e.children(), " " + symbol(e.op()) + " ") + ")";
      case Expr.Compare e -> of(e.children(), " " + symbol(e.op()) + " ");
      case Expr.And e -> of(e.terms(), " AND ");
      case Expr.Or e -> "(" + of(e.terms(), " OR ") + ")";
      case Expr.Not e -> "NOT (" + of(e.operand()) + ")";
      case Expr.IsNull e -> of(e.operand()) + " IS NULL";
      case Expr.In e -> of(e.operand()) + " IN (" + of(e.candidates(), ", ") + ")";
      case Expr.Like e ->
          of(e.children(), " LIKE ") + (e.escape() == null ? "" : " ESCAPE '" + e.escape() + "'");
      case Expr.Case e -> "CASE " + branches(e) + " ELSE " + of(e.otherwise()) + " END";
      case Expr.Coalesce e -> "COALESCE(" + of(e.choices(), ", ") + ")";
      case Expr.Cast e -> "CAST(" + of(e.operand()) + " AS " + SqlTypes.name(e.type()) + ")";
      case Expr.TimeFloor e ->
          "TIME_FLOOR(%s, '%s', %s, '%s')"
              .formatted(
                  of(e.time()),
                  e.period(),
                  e.origin() == null ? "NULL" : of(Value.ofTimestamp(e.origin())),
                  e.zone());
      case Expr.Call e when e.name().equals(Lookups.NAME) ->
          "LOOKUP(" + of(e.arguments().subList(1, e.arguments().size()), ", ") + ")";
      case Expr.Planned e -> throw new IllegalArgumentException(e + " was not lowered");
      case Expr.Call e -> e.name() + "(" + of(e.arguments(), ", ") + ")";
    };
  }

  private String branches(Expr.Case choice) {
    return joined(
        choice.conditions().size(),
        i -> "WHEN " + of(choice.conditions().get(i)) + " THEN " + of(choice.results().get(i)),
        " ");
  }

  private static String of(Value value) {
    return value.missing()
        ? "NULL"
        : switch (value.type()) {
          case LONG -> Long.toString(value.bits());
          case DOUBLE -> Double.toString(value.asDouble());
          case BOOLEAN -> value.bits() != 0 ? "TRUE" : "FALSE";
          case STRING ->
              "'"
                  + Texts.abbreviate(String.valueOf(value.text()), MAX_LENGTH).replace("'", "''")
                  + "'";
          case TIMESTAMP -> "TIMESTAMP '" + Instant.ofEpochMilli(value.bits()) + "'";
        };
  }

  private static String symbol(Expr.Arithmetic.Op op) {
    return switch (op) {
      case ADD -> "+";
      case SUBTRACT -> "-";
      case MULTIPLY -> "*";
      case DIVIDE -> "/";
      case MODULO -> "%";
    };
  }

  private static String symbol(Expr.Compare.Op op) {
    return switch (op) {
      case EQ -> "=";
      case NE -> "<>";
      case LT -> "<";
      case LE -> "<=";
      case GT -> ">";
      case GE -> ">=";
    };
  }
}
