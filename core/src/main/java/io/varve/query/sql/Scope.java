package io.varve.query.sql;

import io.varve.query.plan.Expr;
import io.varve.schema.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Named expressions: the columns of a FROM clause, or the items of a select list.
 *
 * @param qualifier what may stand before a column's name: an alias, or a schema and a table
 */
record Scope(List<String> qualifier, List<String> names, List<Expr> exprs) {
  static final Scope EMPTY = new Scope(List.of(), List.of(), List.of());

  static Scope of(List<String> qualifier, List<Column> columns) {
    List<Expr> references = new ArrayList<>();
    columns.forEach(column -> references.add(Labels.reference(references.size(), column)));
    return new Scope(qualifier, columns.stream().map(Column::name).toList(), references);
  }

  @Nullable Expr find(String name) {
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

  boolean isUnique(String name) {
    return names.indexOf(name) == names.lastIndexOf(name);
  }

  /** Checks the parts of a compound name that come before the column. */
  void checkQualifier(List<String> parts) {
    int skipped = qualifier.size() - parts.size();
    if (skipped < 0 || !qualifier.subList(skipped, qualifier.size()).equals(parts)) {
      throw SqlErrors.invalid("Table " + String.join(".", parts) + " is not in the FROM clause");
    }
  }

  Expr require(String name) {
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
