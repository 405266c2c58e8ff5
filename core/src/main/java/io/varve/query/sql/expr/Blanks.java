package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.sql.parse.Lexed;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a statement that is bound without their values, to learn types. Each stands as
 * a null of its type. One that the client has left {@link SqlType.Open open} is given a type by the
 * first place that needs one, as in Postgres.
 */
public final class Blanks {
  /** One question mark. Several may stand for one parameter. Its type is null if that is open. */
  public record Mark(int parameter, @Nullable ParameterType type) {}

  /** {@code firm} is false for a type that only stands in for want of a better one. */
  private record Use(SqlType.Open place, ParameterType type, boolean firm) {}

  /** Postgres reads FROM first, and the other clauses about as they are written. */
  private static final Comparator<Use> DECIDING_FIRST =
      Comparator.comparing((Use use) -> !use.firm)
          .thenComparing(use -> !use.place.inFrom())
          .thenComparingInt(use -> use.place.slot());

  private final List<Mark> marks;

  /** For each slot, the mark that fills it, or -1. */
  private final IntList sources;

  private final boolean inferring;
  private final Map<Integer, Use> firstUses = new HashMap<>();
  private boolean showingValues;
  private boolean hasShownValues;

  private Blanks(List<Mark> marks, IntList sources) {
    this.marks = marks;
    this.sources = sources;
    this.inferring = marks.stream().anyMatch(mark -> mark.type == null);
  }

  /** For a statement that is bound with its values. */
  public static Blanks none() {
    return new Blanks(List.of(), IntList.of());
  }

  public static Blanks of(Lexed statement, List<Mark> marks) {
    return new Blanks(marks, statement.parametersBySlot());
  }

  /** Whether there are any, so that a null may stand for a value that is yet to come. */
  public boolean exist() {
    return !marks.isEmpty() && !showingValues;
  }

  /** What stands for a slot, or null if that has its own value. */
  public @Nullable Expr at(int slot, boolean inFrom) {
    if (slot >= sources.size() || sources.getInt(slot) < 0) {
      return null;
    }
    if (showingValues) {
      hasShownValues = true;
      return null;
    }
    ParameterType type = markOf(slot).type;
    return type == null
        ? new Typed(Typed.bare(Exprs.NULL), new SqlType.Open(slot, inFrom))
        : type.blank();
  }

  private Mark markOf(int slot) {
    return marks.get(sources.getInt(slot));
  }

  /** Binds the name of a table, for which no blank will do. */
  public String withValues(Supplier<String> name) {
    boolean before = showingValues;
    showingValues = true;
    try {
      return name.get();
    } finally {
      showingValues = before;
    }
  }

  /** Whether a value has named a table, so that other values might give other types. */
  public boolean hasShownValues() {
    return hasShownValues;
  }

  /** Gives an open parameter a type. Any other value stays as it is. */
  public Expr as(ParameterType type, Expr value) {
    return used(value, type, true);
  }

  /** The same, unless another use of that parameter knows better. */
  public Expr byDefaultAs(ParameterType type, Expr value) {
    return used(value, type, false);
  }

  private Expr used(Expr value, ParameterType type, boolean firm) {
    if (!(value instanceof Typed(_, SqlType.Open place))) {
      return value;
    }
    firstUses.merge(
        markOf(place.slot()).parameter,
        new Use(place, type, firm),
        (known, use) -> DECIDING_FIRST.compare(use, known) < 0 ? use : known);
    return type.blank();
  }

  /** Of values that are compared or chosen from, the open ones take the type of the others. */
  public List<Expr> alike(List<Expr> values) {
    return alike(values, _ -> true, ParameterType.TEXT);
  }

  /** The same for the operands of arithmetic. */
  public List<Expr> alikeNumbers(List<Expr> values) {
    return alike(values, ParameterType::isNumber, ParameterType.DECIMAL);
  }

  private List<Expr> alike(
      List<Expr> values, Predicate<ParameterType> suits, ParameterType otherwise) {
    if (!inferring) {
      return values;
    }
    ParameterType common =
        values.stream()
            .map(ParameterType::of)
            .filter(Objects::nonNull)
            .filter(suits)
            .max(Comparator.naturalOrder())
            .orElse(null);
    return Exprs.map(
        values, value -> common == null ? byDefaultAs(otherwise, value) : as(common, value));
  }

  /** By parameter. An open one that nothing has given a type is left out. */
  public Map<Integer, ParameterType> inferred() {
    return firstUses.entrySet().stream()
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, first -> first.getValue().type));
  }
}
