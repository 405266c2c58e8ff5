package io.varve.query.sql.expr;

import io.varve.base.VarveException;
import io.varve.query.function.Failures;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Lexer;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;

/**
 * The binder's only way to a statement's values, which records whatever it learns about them.
 *
 * <p>While binding, {@code Param(i)} means slot i. The binder learns either a slot's value, by
 * {@link #pin}, or that two slots are equal, by {@link #shared}, or whether a constant is null, by
 * {@link #isNull}. All become {@link Assumptions}, so a plan is reused only where binding again
 * could not prove it wrong.
 */
public final class Literals {
  private final Lexed lexed;
  private final Computation computation;
  private final Blanks blanks;
  private boolean readsNow;

  /** The statement's slots, and then those of the views that it reads. */
  private List<Value> slots;

  private String kinds;
  private final Map<Integer, Value> pinned = new TreeMap<>();
  private final Map<Integer, Integer> twins = new LinkedHashMap<>();
  private final Map<Spelling, Integer> firstShared = new HashMap<>();
  private final List<Nullness> nullness = new ArrayList<>();

  private record Spelling(Value value, char kind, boolean ofView) {}

  private record Nullness(Constants.Recipe constant, boolean missing, boolean quick) {}

  /**
   * What must hold of a query's slots for a plan to be right for it.
   *
   * @param pinned slots that must have these values
   * @param twins slots that must equal these other slots
   */
  public record Assumptions(
      Map<Integer, Value> pinned, Map<Integer, Integer> twins, List<Nullness> nullness) {
    public static final Assumptions NONE = new Assumptions(Map.of(), Map.of(), List.of());

    /** Whether {@link #holdFor} has only quick constants to compute. */
    public boolean quick() {
      return nullness.stream().allMatch(Nullness::quick);
    }

    public boolean holdFor(Lexed query) {
      List<Value> slots = query.slots;
      for (Map.Entry<Integer, Value> pin : pinned.entrySet()) {
        if (!slots.get(pin.getKey()).equals(pin.getValue())) {
          return false;
        }
      }
      for (Map.Entry<Integer, Integer> pair : twins.entrySet()) {
        if (!slots.get(pair.getKey()).equals(slots.get(pair.getValue()))) {
          return false;
        }
      }
      Computation run = new Computation(query);
      for (Nullness known : nullness) {
        if (known.constant().apply(run).missing() != known.missing()) {
          return false;
        }
      }
      return true;
    }
  }

  public Literals(Lexed lexed) {
    this(lexed, Blanks.none());
  }

  public Literals(Lexed lexed, Blanks blanks) {
    this.lexed = lexed;
    this.blanks = blanks;
    this.computation = new Computation(lexed);
    this.slots = lexed.slots;
    this.kinds = lexed.shape.kinds();
  }

  /** Lexes a view's query. Its values are bound as slots, and then {@link #inlined}. */
  public Lexed ofView(String sql) {
    Lexed view = Lexed.ofView(sql, slots.size()).within(lexed.limits());
    slots = Stream.concat(slots.stream(), view.slots.stream()).toList();
    kinds += ' ' + view.shape.kinds(); // The last slot of each text is its current time.
    return view;
  }

  private boolean isOfView(int slot) {
    return slot >= lexed.slots.size();
  }

  /** With views' values in the place of their slots, which no later query fills. */
  public Expr inlined(Expr expr) {
    if (slots.size() == lexed.slots.size()) {
      return expr;
    }
    return switch (expr) {
      case Expr.Param param when isOfView(param.index()) ->
          new Expr.Literal(slots.get(param.index()));
      case Typed(Expr text, SqlType.Quoted(List<Expr> quotes)) ->
          Typed.quoted(inlined(text), Exprs.map(quotes, this::inlined));
      default -> Exprs.mapChildren(expr, this::inlined);
    };
  }

  /** How to compute a constant from a statement's slots. */
  public Constants.Recipe recipeOf(Expr constant) {
    return Constants.compile(Typed.stripped(inlined(constant)));
  }

  /** The slot that a literal of the shape stands for, or a negative number for any other node. */
  public static int slotOf(SqlNode node) {
    return switch (node) {
      case SqlNumericLiteral number -> Math.abs(number.intValue(false)) - Lexer.FIRST_SLOT;
      case SqlCharStringLiteral text -> slotOf(text.getValueAs(String.class));
      default -> -1;
    };
  }

  public static int slotOf(String text) {
    return text.isBlank() ? -1 : Integer.parseInt(text) - Lexer.FIRST_SLOT;
  }

  public boolean isWrittenInteger(SqlNode node) {
    int slot = slotOf(node);
    return slot >= 0 && kinds.charAt(slot) == Lexer.WRITTEN_INTEGER;
  }

  Blanks blanks() {
    return blanks;
  }

  Decimals decimals() {
    return new Decimals(lexed.shape.wide());
  }

  boolean castsStrictly() {
    return lexed.shape.strictCasts();
  }

  public Expr now() {
    readsNow = true;
    return separate(lexed.slots.size() - 1);
  }

  /** Whether anything bound so far has asked for the current time. */
  public boolean readsNow() {
    return readsNow;
  }

  /** A slot by itself. Its type, and whether it is null, are part of the shape. */
  public Expr separate(int slot) {
    Value value = slots.get(slot);
    if (value.missing()) {
      return value.type() == ColumnType.DOUBLE ? Exprs.nullOf(value.type()) : Exprs.NULL;
    }
    Expr param = new Expr.Param(slot, value.type());
    char kind = numberKind(slot);
    return kind == 0
        ? param
        : Typed.decimal(param, Decimal.ofScale((kind - Lexer.FIRST_DECIMAL) / 2));
  }

  /** A slot's kind if that changes what its value means, and otherwise 0. */
  private char numberKind(int slot) {
    char kind = slot < kinds.length() ? kinds.charAt(slot) : 0;
    return kind >= Lexer.FIRST_DECIMAL ? kind : 0;
  }

  /** The first slot with this one's value, so that SELECT's {@code x + 1} equals GROUP BY's. */
  public Expr shared(int slot) {
    int first =
        firstShared.computeIfAbsent(
            new Spelling(slots.get(slot), numberKind(slot), isOfView(slot)), _ -> slot);
    if (first != slot && !isOfView(slot)) {
      twins.put(slot, first);
    }
    return separate(first);
  }

  /** The value of a constant expression that the plan's structure depends on. */
  public Value pin(Expr constant) {
    pinSlotsOf(constant);
    return recipeOf(constant).apply(computation());
  }

  /**
   * Whether a constant is null. The plan then serves all values for which that is the same. One
   * that cannot be computed is not null, and raises its error only if a row reaches it.
   */
  boolean isNull(Expr constant) {
    Constants.Recipe recipe = recipeOf(constant);
    return assumeNullness(
        constant,
        run -> {
          try {
            return recipe.apply(run);
          } catch (VarveException failure) {
            if (!Failures.mayBeDeferred(failure)) {
              throw failure;
            }
            return Value.ofLong(0);
          }
        });
  }

  /** Makes any error of an expression's constants fail the query before it reads a row. */
  public void requireComputable(Expr expr) {
    if (!Exprs.isConstant(expr)) {
      expr.children().forEach(this::requireComputable);
    } else if (!expr.children().isEmpty()) {
      assumeNullness(expr, recipeOf(expr));
    }
  }

  private boolean assumeNullness(Expr constant, Constants.Recipe recipe) {
    boolean missing = recipe.apply(computation()).missing();
    nullness.add(new Nullness(recipe, missing, Constants.isQuick(constant)));
    return missing;
  }

  /** One for all the parts of the statement, since it holds their constants at the same time. */
  public Computation computation() {
    return computation;
  }

  private void pinSlotsOf(Expr expr) {
    if (expr instanceof Expr.Param param && !isOfView(param.index())) {
      pinned.put(param.index(), lexed.slots.get(param.index()));
    }
    expr.children().forEach(this::pinSlotsOf);
  }

  public Assumptions assumptions() {
    return new Assumptions(pinned, twins, nullness);
  }
}
