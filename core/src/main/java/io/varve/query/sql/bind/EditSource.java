package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Windowed;
import io.varve.query.sql.operator.Subquery;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/**
 * The rows that an edit matches its table's with. They are computed once and numbered, and each of
 * their columns becomes a lookup by the number of a row's match. So the edit stays one stage over
 * its table.
 */
final class EditSource {
  private final int split;
  private final Relation from;
  private final Scope own;
  private final Coercion coercion;
  private final List<Expr> ofTarget = new ArrayList<>();
  private final List<Expr> ofBoth = new ArrayList<>();
  private final List<Join.Key> keys = new ArrayList<>();

  /** The table's columns are numbered below {@code split}, and the source's from there. */
  EditSource(Relation from, int split, Coercion coercion) {
    this.from = from;
    this.split = split;
    this.coercion = coercion;
    List<Expr> columns = new ArrayList<>();
    from.scope()
        .reachable()
        .forEach(column -> columns.add(Typed.standIn(column, split + columns.size())));
    own = from.scope().with(columns);
  }

  Scope scope() {
    return own;
  }

  /** The terms that read only the table. */
  List<Expr> termsOfTarget() {
    return ofTarget;
  }

  void addTerm(SqlNode node, ExprBinder exprs) {
    if (node.getKind() == SqlKind.EQUALS) {
      List<Expr> sides = coercion.comparable(new OperatorBinder(exprs).sides((SqlCall) node));
      Join.Key key = Join.Key.of(sides.getFirst(), sides.getLast(), split);
      if (key != null) {
        Expr sought = new Comparisons(coercion).asKeyFor(key.right(), key.left());
        keys.add(new Join.Key(Comparisons.operand(key.left(), sought), sought));
        return;
      }
    }
    Expr term = TimePredicates.simplify(exprs.condition(node));
    (Exprs.columnsOf(term).length() <= split ? ofTarget : ofBoth).add(term);
  }

  /**
   * Call it once all terms are added. {@code others} are all else that may read the source. Unless
   * the edit {@code inserts}, rows that can match nothing are left out, and take no memory.
   */
  Numbered numbered(List<Expr> others, boolean inserts) {
    BitSet read = new BitSet();
    Stream.of(others.stream(), ofBoth.stream(), keys.stream().map(Join.Key::right))
        .flatMap(exprs -> exprs)
        .forEach(expr -> read.or(Exprs.columnsOf(expr)));
    read.clear(0, split);
    List<Expr> columns = new ArrayList<>(List.of(Exprs.of(0)));
    List<Expr> all = from.scope().reachable();
    read.stream().forEach(column -> columns.add(all.get(column - split)));
    Stage given = from.giving(columns);
    List<Expr> terms =
        ofBoth.stream()
            .filter(term -> !inserts && readsOnlySource(term))
            .map(term -> overRead(term, read))
            .toList();
    Stage wanted = Stage.projecting(given, Exprs.andIfAny(terms), given.columns());
    var number =
        new Window(
            Window.Function.ROW_NUMBER,
            -1,
            0,
            new Window.Ordering(List.of(), List.of()),
            new Window.Frame(true, null, null));
    return new Numbered(
        new Shared(Stage.of(new Windowed(wanted, List.of(number), List.of(ColumnType.LONG)))),
        read);
  }

  private boolean readsOnlySource(Expr term) {
    return Exprs.readsOnly(term, split, Integer.MAX_VALUE);
  }

  private static Expr overRead(Expr expr, BitSet read) {
    return Exprs.renumbered(expr, column -> 1 + read.get(0, column).cardinality());
  }

  /**
   * The source's rows, with the columns that are {@code read} between a constant and the number.
   */
  final class Numbered {
    private final Operator rows;
    private final BitSet read;
    private final Expr number;

    private Numbered(Operator rows, BitSet read) {
      this.rows = rows;
      this.read = read;
      this.number = rows.columns().getLast();
    }

    /** For a row of the table, the number of its match, or null. */
    Expr match() {
      Predicate<Expr> ofSource = EditSource.this::readsOnlySource;
      List<Expr> outputs =
          new ArrayList<>(keys.stream().map(key -> overRows(key.right())).toList());
      outputs.add(number);
      Stage candidates =
          Stage.projecting(
              rows,
              Exprs.andIfAny(ofBoth.stream().filter(ofSource).map(this::overRows).toList()),
              outputs);
      Expr tested = new Subquery(Subquery.Kind.CANDIDATE, candidates, List.of(), ColumnType.LONG);
      List<Expr> rest =
          ofBoth.stream().filter(ofSource.negate()).map(term -> at(tested, term)).toList();
      List<Expr> operands = new ArrayList<>(keys.stream().map(Join.Key::left).toList());
      operands.add(rest.isEmpty() ? Exprs.TRUE : Exprs.and(rest));
      Expr match =
          new Subquery(Subquery.Kind.MATCH, candidates, List.copyOf(operands), ColumnType.LONG);
      return ofTarget.isEmpty() ? match : Exprs.onlyIf(Exprs.and(ofTarget), match);
    }

    /** An expression over a row of the table, and the source's row of a number. */
    Expr at(Expr row, Expr expr) {
      if (!(expr instanceof Expr.ColumnRef column) || column.index() < split) {
        return Exprs.mapChildren(expr, part -> at(row, part));
      }
      Stage values = Stage.projecting(rows, null, List.of(number, overRows(column)));
      return new Subquery(Subquery.Kind.LOOKUP, values, List.of(row), column.type());
    }

    /** Some values, for each row that meets a condition and is the match of none of the table's. */
    Stage unmatched(Operator table, Expr condition, List<Expr> values) {
      Expr match = match();
      Select taken =
          Stages.group(Exprs.andIfAny(ofTarget), List.of(match), List.of(Aggregate.countRows()));
      Expr lonely =
          new Expr.IsNull(
              new Subquery(
                  Subquery.Kind.LOOKUP, new Stage(table, taken), List.of(number), ColumnType.LONG));
      Expr wanted =
          new Expr.Case(
              List.of(lonely), List.of(overRows(condition)), Exprs.FALSE, ColumnType.BOOLEAN);
      return Stage.projecting(rows, wanted, Exprs.map(values, this::overRows));
    }

    private Expr overRows(Expr expr) {
      return overRead(expr, read);
    }
  }
}
