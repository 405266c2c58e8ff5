package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Named expressions: the columns of a FROM clause, or the items of a select list.
 *
 * @param qualifier what may stand before a column's name: an alias, or a schema and a table
 * @param tables the two sides of a join, or none
 * @param presence for one of those, how to tell that it has a row
 */
public record Scope(
    List<String> qualifier,
    List<String> names,
    List<Expr> exprs,
    List<Scope> tables,
    Presence presence) {
  public static final Scope EMPTY = new Scope(List.of(), List.of(), List.of());

  public Scope(List<String> qualifier, List<String> names, List<Expr> exprs) {
    this(qualifier, names, exprs, List.of(), Presence.PLAIN);
  }

  /**
   * How to tell that a joined row has a part from some side.
   *
   * @param optional whether an outer join may leave that out
   * @param time its column that is a table's own time, and so never null, or -1
   */
  public record Presence(boolean optional, int time) {
    static final Presence PLAIN = new Presence(false, -1);
  }

  public Scope withTime(int column) {
    return new Scope(qualifier, names, exprs, tables, new Presence(presence.optional, column));
  }

  /** The same as a side that an outer join may leave out. */
  public Scope optional() {
    return new Scope(
        qualifier,
        names,
        exprs,
        tables.stream().map(Scope::optional).toList(),
        new Presence(true, presence.time));
  }

  public static Scope unnamed(List<Expr> columns) {
    return new Scope(List.of(), Collections.nCopies(columns.size(), ""), columns);
  }

  /** The columns that USING shares come once, and first. */
  public static Scope joined(Scope left, Scope right, List<String> shared, List<Expr> merged) {
    List<String> names = new ArrayList<>(shared);
    List<Expr> exprs = new ArrayList<>(merged);
    for (Scope side : List.of(left, right)) {
      for (int i = 0; i < side.names.size(); i++) {
        if (!shared.contains(side.names.get(i))) {
          names.add(side.names.get(i));
          exprs.add(side.exprs.get(i));
        }
      }
    }
    return new Scope(List.of(), names, exprs, List.of(left, right), Presence.PLAIN);
  }

  /** These names, and those of the query around that they do not hide. */
  public Scope inside(Scope outer) {
    Scope both = joined(this, outer, List.of(), List.of());
    List<Integer> seen =
        IntStream.range(0, both.names.size())
            .filter(i -> i < names.size() || !names.contains(both.names.get(i)))
            .boxed()
            .toList();
    Set<String> hidden =
        named().map(table -> table.qualifier.getLast()).collect(Collectors.toSet());
    return new Scope(
        List.of(),
        seen.stream().map(both.names::get).toList(),
        seen.stream().map(both.exprs::get).toList(),
        Stream.concat(
                named(), outer.named().filter(table -> !hidden.contains(table.qualifier.getLast())))
            .toList(),
        Presence.PLAIN);
  }

  /** Its tables that have a qualifier. */
  private Stream<Scope> named() {
    return qualifier.isEmpty() ? tables.stream().flatMap(Scope::named) : Stream.of(this);
  }

  /** Every expression that a name can reach: its own, and then those of its tables. */
  public List<Expr> reachable() {
    List<Expr> all = new ArrayList<>(exprs);
    tables.forEach(table -> all.addAll(table.reachable()));
    return all;
  }

  /** The same names, with others in place of the {@link #reachable} expressions. */
  public Scope with(List<Expr> others) {
    List<Scope> restated = new ArrayList<>();
    int used = exprs.size();
    for (Scope table : tables) {
      int count = table.reachable().size();
      restated.add(table.with(others.subList(used, used + count)));
      used += count;
    }
    return new Scope(
        qualifier, names, List.copyOf(others.subList(0, exprs.size())), restated, presence);
  }

  /**
   * The same names, each as a reference to its place among the {@link #reachable} expressions. So
   * two columns differ even if their expressions are equal, and only the constants that are not
   * named stay constants.
   */
  public Scope opaque(Set<String> constants) {
    return opaque(0, constants);
  }

  private Scope opaque(int first, Set<String> constants) {
    List<Expr> own = new ArrayList<>();
    for (Expr expr : exprs) {
      boolean stays = Exprs.isConstant(expr) && !constants.contains(names.get(own.size()));
      own.add(stays ? expr : Typed.standIn(expr, first + own.size()));
    }
    List<Scope> sides = new ArrayList<>();
    BitSet taken = new BitSet();
    int next = first + exprs.size();
    for (Scope table : tables) {
      Scope side = table.opaque(next, constants);
      sides.add(side);
      next += table.reachable().size();
      // A side's column is the same one with its qualifier and without.
      for (int theirs = 0; theirs < table.names.size(); theirs++) {
        int place = placeOf(table.names.get(theirs), table.exprs.get(theirs), taken);
        if (place >= 0) {
          taken.set(place);
          own.set(place, side.exprs.get(theirs));
        }
      }
    }
    return new Scope(qualifier, names, own, sides, presence);
  }

  private int placeOf(String name, Expr expr, BitSet except) {
    return IntStream.range(0, names.size())
        .filter(i -> !except.get(i) && names.get(i).equals(name) && exprs.get(i).equals(expr))
        .findFirst()
        .orElse(-1);
  }

  /** A dropped column is left out, so a place in the scope is no column's id. */
  public static Scope of(List<String> qualifier, List<Column> columns) {
    List<String> names = new ArrayList<>();
    List<Expr> references = new ArrayList<>();
    for (int id = 0; id < columns.size(); id++) {
      if (!columns.get(id).dropped()) {
        names.add(columns.get(id).name());
        references.add(Typed.reference(id, columns.get(id)));
      }
    }
    return new Scope(qualifier, names, references);
  }

  public @Nullable Expr find(String name) {
    int first = names.indexOf(name);
    for (int i = first + 1; first >= 0 && i < names.size(); i++) {
      if (names.get(i).equals(name) && !exprs.get(i).equals(exprs.get(first))) {
        throw SqlErrors.invalid(
            "The name "
                + name
                + " is ambiguous: qualify it with its table, use its position, or choose another alias");
      }
    }
    return first < 0 ? null : exprs.get(first);
  }

  public boolean isUnique(String name) {
    return names.indexOf(name) == names.lastIndexOf(name);
  }

  /** The table that the parts of a compound name before the column stand for. */
  public Scope qualified(List<String> parts) {
    List<Scope> found = parts.isEmpty() ? List.of(this) : tablesNamed(parts).toList();
    if (found.size() != 1) {
      throw SqlErrors.invalid(
          "Table "
              + String.join(".", parts)
              + (found.isEmpty()
                  ? " is not in the FROM clause"
                  : " is in the FROM clause twice: give it an alias"));
    }
    return found.getFirst();
  }

  /** Whether some column goes by a name, which may be qualified. */
  public boolean has(List<String> name) {
    return (name.size() == 1 ? Stream.of(this) : tablesNamed(name.subList(0, name.size() - 1)))
        .anyMatch(table -> table.names.contains(name.getLast()));
  }

  private Stream<Scope> tablesNamed(List<String> parts) {
    int skipped = qualifier.size() - parts.size();
    return skipped >= 0 && qualifier.subList(skipped, qualifier.size()).equals(parts)
        ? Stream.of(this)
        : tables.stream().flatMap(table -> table.tablesNamed(parts));
  }

  public Expr require(String name) {
    Expr found = find(name);
    if (found == null) {
      String hint =
          names.stream()
              .filter(name::equalsIgnoreCase)
              .map(other -> ". Names are case-sensitive: did you mean " + other + "?")
              .findFirst()
              .orElse("");
      String table = qualifier.isEmpty() ? "" : " in " + qualifier.getLast();
      throw SqlErrors.invalid("Column " + name + " not found" + table + hint);
    }
    return found;
  }
}
