package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.types.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows that a query can read. Their columns' types are known without them.
 *
 * @param rows gives the very same list for as long as the rows cannot have changed
 */
record Relation(List<Field> fields, Supplier<List<@Nullable Object[]>> rows) {

  /** One whose rows are computed once. */
  Relation kept() {
    List<List<@Nullable Object[]>> computed = new ArrayList<>(1);
    return new Relation(
        fields,
        () -> {
          if (computed.isEmpty()) {
            computed.add(rows.get());
          }
          return computed.getFirst();
        });
  }

  Relation renamed(List<String> names) {
    if (names.size() > fields.size()) {
      throw SqlErrors.invalid("An alias names more columns than there are");
    }
    List<Field> named = new ArrayList<>(fields);
    for (int i = 0; i < names.size(); i++) {
      named.set(i, new Field(names.get(i), fields.get(i).type()));
    }
    return new Relation(named, rows);
  }
}
