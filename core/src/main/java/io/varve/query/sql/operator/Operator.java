package io.varve.query.sql.operator;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Match;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.ExprSize;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A step of a {@link Plan}, which gives rows. In its expressions, {@code Param(i)} is the
 * statement's slot i, and a {@link Subquery} may stand for a value.
 */
public sealed interface Operator {
  /** A reference to each of its columns, with that column's SQL type. */
  List<Expr> columns();

  /** Every row of a table. */
  record Scan(Source source, List<Column> definition) implements Operator {
    /** Rows that are at hand. */
    public static Scan of(RowBatch rows) {
      return new Scan(new Source.Rows(rows), Stages.unnamed(rows.types()));
    }

    @Override
    public List<Expr> columns() {
      return IntStream.range(0, definition.size())
          .mapToObj(i -> Typed.reference(i, definition.get(i)))
          .toList();
    }
  }

  /**
   * A filter, an aggregation, a projection, a sort and a limit, in that order. They are one
   * operator because the engine runs them in one pass.
   */
  record Stage(Operator input, Select select) implements Operator {
    /** The operator itself if it is a stage, or else one that hands on all its rows. */
    public static Stage of(Operator operator) {
      return operator instanceof Stage stage
          ? stage
          : projecting(operator, null, operator.columns());
    }

    public static Stage projecting(Operator input, @Nullable Expr filter, List<Expr> outputs) {
      return new Stage(input, Stages.project(filter, outputs));
    }

    @Override
    public List<Expr> columns() {
      return numbered(select.outputs().stream());
    }

    /** Whether it only filters rows and computes columns, so that it can be {@link #fusedWith}. */
    public boolean fusible() {
      return select.order().isEmpty() && Stages.onlyProjects(select);
    }

    /**
     * This stage and the next as one. This one's filter comes first, which keeps the rows that a
     * tenant may not see from the other's expressions.
     */
    public Stage fusedWith(Select next) {
      Select own = Stages.mapInput(next, expr -> Exprs.substitute(expr, select.outputs()::get));
      Expr both =
          Exprs.andIfAny(
              Stream.of(select.filter(), own.filter()).filter(Objects::nonNull).toList());
      // Each column was copied to every place that names it.
      Stages.exprsOf(Stages.withFilter(own, both)).forEach(new ExprSize()::checked);
      return new Stage(
          input, Stages.withFilter(own, Exprs.mapIfAny(both, TimePredicates::simplify)));
    }
  }

  /**
   * The left side's columns, and then the right side's. Its expressions number them that way too.
   *
   * @param condition what a match must meet besides equal keys
   * @param keepsLeft whether a left row that has no match is joined with nulls
   * @param match unless it is ALL, no right row is kept. For NEAREST, the condition is one
   *     inequality, of a left value with a right one
   */
  record Join(
      Operator left,
      Operator right,
      List<Key> keys,
      @Nullable Expr condition,
      boolean keepsLeft,
      boolean keepsRight,
      Match match)
      implements Operator {
    public Join(
        Operator left,
        Operator right,
        List<Key> keys,
        @Nullable Expr condition,
        boolean keepsLeft,
        boolean keepsRight) {
      this(left, right, keys, condition, keepsLeft, keepsRight, Match.ALL);
    }

    /** The same join of other rows. */
    public Join of(Operator otherLeft, Operator otherRight) {
      return new Join(otherLeft, otherRight, keys, condition, keepsLeft, keepsRight, match);
    }

    /** For {@link Match#NEAREST}. */
    public Expr.Compare inequality() {
      return (Expr.Compare) Objects.requireNonNull(condition);
    }

    /** Two values that must be equal. Their types may differ. */
    public record Key(Expr left, Expr right) {
      /** Null unless each value reads one side, of which the left has so many columns. */
      public static @Nullable Key of(Expr one, Expr other, int split) {
        return Stream.of(new Key(one, other), new Key(other, one))
            .filter(key ->
                Exprs.readsOnly(key.left, 0, split)
                    && Exprs.readsOnly(key.right, split, Integer.MAX_VALUE))
            .findFirst()
            .orElse(null);
      }
    }

    @Override
    public List<Expr> columns() {
      return numbered(Stream.concat(left.columns().stream(), right.columns().stream()));
    }

    /** The number of the right side's first column. */
    public int split() {
      return left.columns().size();
    }
  }

  /** UNION ALL, of branches whose columns have the same types. */
  record Union(List<Operator> branches) implements Operator {
    @Override
    public List<Expr> columns() {
      return branches.getFirst().columns();
    }
  }

  /** A row for each element of each row's array, with the element last. */
  record Unnest(Operator input, Expr array, ColumnType element) implements Operator {
    @Override
    public List<Expr> columns() {
      return followedBy(input.columns(), List.of(element));
    }
  }

  /** Each row, and then one of the {@code results} for each window. */
  record Windowed(Operator input, List<Window> windows, List<ColumnType> results)
      implements Operator {
    @Override
    public List<Expr> columns() {
      return followedBy(input.columns(), results);
    }
  }

  /**
   * The groups of each grouping set: all the keys, the aggregates, and the set's number.
   *
   * @param groups groups by the keys of all the sets
   * @param sets the indexes of each set's keys
   */
  record Sets(Operator input, Select groups, List<BitSet> sets) implements Operator {
    @Override
    public List<Expr> columns() {
      return followedBy(groups.outputs(), List.of(ColumnType.LONG));
    }
  }

  /** Rows that are computed once for all who read them. No rule moves anything past it. */
  record Shared(Operator input) implements Operator {
    @Override
    public List<Expr> columns() {
      return input.columns();
    }
  }

  private static List<Expr> followedBy(List<Expr> columns, List<ColumnType> more) {
    return numbered(Stream.concat(columns.stream(), more.stream().map(Exprs::nullOf)));
  }

  private static List<Expr> numbered(Stream<Expr> values) {
    List<Expr> columns = new ArrayList<>();
    values.forEachOrdered(value -> columns.add(Typed.standIn(value, columns.size())));
    return columns;
  }
}
