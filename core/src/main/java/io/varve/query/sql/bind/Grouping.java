package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.SortKey;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * The keys and aggregates of one SELECT.
 *
 * <p>Its clauses are first bound over the input, with aggregate i standing as column -1 - i. Once
 * the keys are known, {@link #regroup} turns them into expressions over a group's row.
 *
 * <p>A set that lacks a key makes it null, so what a key stands for says nothing of its value. With
 * sets, keys and results are therefore bound over {@link Scope#opaque} columns, and a key that is
 * computed stands as one more such column wherever it is {@link #written}.
 */
final class Grouping {
  /** Constant i stands as a column of this number plus i. */
  private static final int FIRST_CONSTANT = 1 << 20;

  /** So does computed key i, from this number on. */
  private static final int FIRST_COMPUTED = 1 << 19;

  private record Computed(Object spelling, Expr value) {}

  private final List<Computed> computed = new ArrayList<>();
  private @Nullable WrittenKeys writtenKeys;

  /** By what a key computes from the input, for an expression that no key is written as. */
  private final Map<Expr, Integer> firstComputing = new HashMap<>();

  private final Scope rows;
  private final boolean opaque;
  private final Scope input;
  private final List<Expr> keys = new ArrayList<>();

  /** The keys again, where one that holds another has that one's column. */
  private final List<Expr> definitions = new ArrayList<>();

  private final Map<Expr, Integer> keyIndexes = new HashMap<>();

  /** By what a key computes, since with sets a time and its milliseconds are two keys. */
  private final Map<Expr, Integer> firstWithBits = new HashMap<>();

  /**
   * The keys that are quotients. They are grouped as they are compared, by their doubles. One more
   * aggregate for each keeps its exact value.
   */
  private final List<Integer> quotients = new ArrayList<>();

  private final List<Aggregate> aggregates = new ArrayList<>();

  private final List<Expr> constants = new ArrayList<>();
  private boolean asksForSets;

  /** {@code constantKeys} are as {@link ConstantKeys} finds them. */
  Grouping(Scope rows, @Nullable Set<String> constantKeys) {
    this.rows = rows;
    this.opaque = constantKeys != null;
    this.input = constantKeys == null ? rows : rows.opaque(constantKeys);
  }

  /** Comes before any clause is bound. */
  void noteKeys(SqlSelect select, Literals literals) {
    writtenKeys = opaque ? new WrittenKeys(select, input, literals) : null;
  }

  /** A call as it was bound, or a column in its place if a key is written that way. */
  Expr written(SqlCall call, Scope aliases, Expr bound) {
    Object spelling = writtenKeys == null ? null : writtenKeys.find(call, aliases);
    if (spelling == null
        || Exprs.isConstant(bound)
        || aggregates(bound)
        || Windowing.isIn(bound)
        || Exprs.contains(bound, GroupingSets::isGrouping)) {
      return bound;
    }
    Computed key = new Computed(spelling, Typed.bare(bound));
    if (!computed.contains(key)) {
      computed.add(key);
    }
    return Typed.standIn(bound, FIRST_COMPUTED + computed.indexOf(key));
  }

  /** What a computed key's column stands for, or else the expression itself. */
  private Expr definition(Expr expr) {
    return expr instanceof Expr.ColumnRef(int index, _)
            && index >= FIRST_COMPUTED
            && index < FIRST_CONSTANT
        ? computed.get(index - FIRST_COMPUTED).value()
        : expr;
  }

  /** Without the columns of computed keys. */
  private Expr expanded(Expr expr) {
    if (computed.isEmpty()) {
      return expr;
    }
    Expr defined = definition(expr);
    return defined.equals(expr) ? Exprs.mapChildren(expr, this::expanded) : expanded(defined);
  }

  private Expr bitsOf(Expr expr) {
    Expr bits = expanded(expr);
    while (!Exprs.withoutRelabelling(bits).equals(bits)) {
      bits = Exprs.withoutRelabelling(bits);
    }
    return bits;
  }

  /** The columns as keys and results see them. */
  Scope input() {
    return input;
  }

  /** The columns as aggregates see them. */
  Scope rows() {
    return rows;
  }

  /**
   * With sets, a selected constant stands as a column, since it may be a key. A column of the input
   * that is still a constant is known to be none that a set lacks.
   */
  Expr selected(String name, Expr item) {
    if (!opaque || !isFixed(item) || isColumn(input, name, item)) {
      return item;
    }
    constants.add(Typed.bare(item));
    return Typed.standIn(item, FIRST_CONSTANT + constants.size() - 1);
  }

  private static boolean isColumn(Scope scope, String name, Expr item) {
    int place = scope.names().indexOf(name);
    return place >= 0 && scope.exprs().get(place).equals(item);
  }

  /** Once the keys are known, a {@link #selected} constant that is no key is a constant again. */
  Expr settled(Expr item) {
    if (Typed.bare(item) instanceof Expr.ColumnRef column
        && column.index() >= FIRST_CONSTANT
        && !Windowing.isWindow(column)
        && !groupsBy(column)) {
      Expr constant = constants.get(column.index() - FIRST_CONSTANT);
      return asKey(constant).equals(constant) ? Typed.like(item, constant) : item;
    }
    return item;
  }

  /** GROUPING of a constant is none. */
  private static boolean isFixed(Expr expr) {
    return Exprs.isConstant(expr) && !Exprs.contains(expr, GroupingSets::isGrouping);
  }

  /** A constant that is spelled out as a key is that key. */
  private Expr asKey(Expr constant) {
    Expr key = keyFor(constant);
    return key != null ? key : withConstantKeys(constant);
  }

  /** Inside an expression, a key such as CURRENT_DATE counts too, but no mere number or text. */
  private Expr withConstantKeys(Expr constant) {
    boolean plain = constant.children().isEmpty() && constant.type() != ColumnType.TIMESTAMP;
    if (plain) {
      return constant;
    }
    Expr key = keyFor(constant);
    return key != null ? key : Exprs.mapChildren(constant, this::withConstantKeys);
  }

  /** An expression's column in a group's row, if it is a key, or a key's time or milliseconds. */
  private @Nullable Expr keyFor(Expr expr) {
    Integer spelled = keyIndexes.get(expr);
    int key =
        spelled != null ? spelled : firstWithBits.getOrDefault(Exprs.withoutRelabelling(expr), -1);
    return key < 0 ? null : column(key, expr.type());
  }

  private Expr column(int key, ColumnType type) {
    if (quotients.contains(key)) {
      int exact = keys.size() + aggregates.size() + quotients.indexOf(key);
      return new Expr.Case(
          List.of(new Expr.IsNull(new Expr.ColumnRef(key, ColumnType.DOUBLE))),
          List.of(Exprs.nullOf(type)),
          new Expr.ColumnRef(exact, type),
          type);
    }
    Expr column = new Expr.ColumnRef(key, keys.get(key).type());
    return column.type() == type ? column : new Expr.Cast(column, type);
  }

  /** The key's own column, of what {@link #column} gave. */
  private Expr keyColumn(Expr value) {
    for (int key : quotients) {
      if (value.equals(column(key, ColumnType.STRING))) {
        return new Expr.ColumnRef(key, ColumnType.DOUBLE);
      }
    }
    return Exprs.withoutRelabelling(value);
  }

  Expr add(Aggregate aggregate) {
    if (!aggregates.contains(aggregate)) {
      aggregates.add(aggregate);
    }
    return new Expr.ColumnRef(-1 - aggregates.indexOf(aggregate), aggregate.type());
  }

  /** TIMESTAMP_TO_MILLIS is taken off a key, so that a projection can match the floor inside. */
  int addKey(Expr expr) {
    if (aggregates(expr) || Windowing.isIn(expr)) {
      throw SqlErrors.invalid("GROUP BY cannot hold an aggregate or a window function");
    }
    Expr key = Exprs.withoutRelabelling(Typed.bare(expr));
    Integer known = keyIndexes.putIfAbsent(opaque ? Typed.bare(expr) : key, keys.size());
    if (known != null) {
      return known;
    }
    if (Typed.isQuotient(expr) && !Exprs.isConstant(key)) {
      quotients.add(keys.size());
    }
    firstWithBits.putIfAbsent(key, keys.size());
    firstComputing.putIfAbsent(bitsOf(key), keys.size());
    keys.add(bitsOf(key));
    definitions.add(definition(key));
    return keys.size() - 1;
  }

  /** A call of GROUPING, which makes the query a grouped one. */
  Expr grouping(List<Expr> arguments) {
    asksForSets = true;
    return new Expr.Call(GroupingSets.GROUPING, Exprs.map(arguments, Typed::bare), ColumnType.LONG);
  }

  boolean asksForSets() {
    return asksForSets;
  }

  /** Whether a column is a key, or a part of one. */
  boolean groupsBy(Expr column) {
    Expr bare = Exprs.withoutRelabelling(Typed.bare(column));
    return keys.stream().anyMatch(key -> Exprs.contains(key, bare::equals));
  }

  static boolean aggregates(Expr expr) {
    return Exprs.contains(expr, part -> part instanceof Expr.ColumnRef ref && ref.index() < 0);
  }

  boolean isEmpty() {
    return keys.isEmpty() && aggregates.isEmpty();
  }

  /** Over the input's rows. */
  List<Expr> keys() {
    List<Expr> columns = rows.reachable();
    return Exprs.map(
        keys,
        key ->
            opaque
                ? Exprs.substitute(
                    key,
                    i -> i < FIRST_CONSTANT ? columns.get(i) : constants.get(i - FIRST_CONSTANT))
                : key);
  }

  /** What a stage groups by, given the values of the {@link #keys} in its input. */
  List<Expr> groupBy(List<Expr> values) {
    List<Expr> all = new ArrayList<>(values);
    quotients.forEach(key -> all.set(key, doubleOf(values.get(key))));
    return List.copyOf(all);
  }

  /** That stage's aggregates. */
  List<Aggregate> aggregates(List<Expr> values) {
    List<Aggregate> all = new ArrayList<>(aggregates);
    for (int key : quotients) {
      Expr value = values.get(key);
      all.add(
          Aggregate.of(Aggregate.Kind.MIN, value).orderedBy(SortKey.of(doubleOf(value), false)));
    }
    return List.copyOf(all);
  }

  private static Expr doubleOf(Expr bareQuotient) {
    return Decimals.toDouble(Typed.quotient(bareQuotient));
  }

  /** {@code problem} ends the message about a column that is neither a key nor aggregated. */
  Expr regroup(Expr expr, String problem) {
    if (GroupingSets.isGrouping(expr)) {
      return Exprs.mapChildren(
          expr, key -> keyColumn(Exprs.isConstant(key) ? asKey(key) : regroup(key, problem)));
    }
    if (Windowing.isWindow(expr)) {
      return expr;
    }
    if (isFixed(expr)) {
      return opaque ? withConstantKeys(expr) : expr;
    }
    Expr key = keyFor(expr);
    if (key != null) {
      return key;
    }
    if (opaque && isOfKeys(expr) && !(expr instanceof Expr.ColumnRef)) {
      return Exprs.mapChildren(expr, child -> regroup(child, problem));
    }
    if (!definition(expr).equals(expr)) {
      return regroup(definition(expr), problem);
    }
    Integer computing = opaque ? firstComputing.get(bitsOf(expr)) : null;
    if (computing != null) {
      return column(computing, expr.type());
    }
    if (!(expr instanceof Expr.ColumnRef column)) {
      return Exprs.mapChildren(withWholeKeys(expr), child -> regroup(child, problem));
    }
    if (column.index() < 0) {
      return new Expr.ColumnRef(keys.size() - 1 - column.index(), column.type());
    }
    if (column.index() >= FIRST_CONSTANT) {
      return asKey(constants.get(column.index() - FIRST_CONSTANT));
    }
    int named = Exprs.map(input.exprs(), Typed::bare).indexOf(column);
    throw SqlErrors.invalid(
        (named < 0 ? "An expression" : "Column " + input.names().get(named)) + problem);
  }

  /** Whether an expression reads the input only through keys, as it is written. */
  private boolean isOfKeys(Expr expr) {
    return keyFor(expr) != null
        || (expr instanceof Expr.ColumnRef(int index, _)
            ? index < 0 || index >= FIRST_CONSTANT
            : expr.children().stream().allMatch(this::isOfKeys));
  }

  /** Puts together again a key that was taken apart by a longer AND. */
  private Expr withWholeKeys(Expr expr) {
    if (!(expr instanceof Expr.And(List<Expr> given))) {
      return expr;
    }
    List<Expr> terms = new ArrayList<>(given);
    for (Expr key : definitions) {
      if (key instanceof Expr.And(List<Expr> parts)
          && given.containsAll(parts)
          && !(opaque && isOfKeys(key))) {
        int first =
            IntStream.range(0, terms.size())
                .filter(i -> parts.contains(terms.get(i)))
                .findFirst()
                .orElse(0);
        terms.add(first, key);
        terms.removeAll(parts);
      }
    }
    return new Expr.And(terms);
  }
}
