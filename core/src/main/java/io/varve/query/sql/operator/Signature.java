package io.varve.query.sql.operator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What a bound statement means: the operations that lead from its tables' columns, each known by
 * its id, to its result. A column that it does not use has no part in it.
 *
 * <p>It compares two bindings of one text by one program. It is never stored, since another release
 * may bind the same meaning to other operations.
 *
 * @param rows a digest of what decides which rows it gives
 * @param columns by name, a digest of what decides each of their values
 */
public record Signature(long rows, Map<String, Long> columns) {
  public static Signature of(Plan plan) {
    Derivations.Derived result = new Derivations().of(plan.root());
    Map<String, Long> columns = new HashMap<>();
    for (int i = 0; i < plan.names().size(); i++) {
      columns.put(plan.names().get(i), result.columns().get(i));
    }
    return new Signature(result.rows(), columns);
  }

  /** Whether it gives the rows of another, with the same values in some of their columns. */
  public boolean agreesWith(Signature other, List<String> names) {
    return rows == other.rows
        && names.stream()
            .allMatch(name -> Objects.equals(columns.get(name), other.columns.get(name)));
  }
}
