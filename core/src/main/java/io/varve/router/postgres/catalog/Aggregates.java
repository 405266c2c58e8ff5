package io.varve.router.postgres.catalog;

import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The aggregate functions of queries on the catalog. */
final class Aggregates {
  private static final Set<String> NAMES =
      Token.words("count sum min max bool_and bool_or every array_agg string_agg json_agg");

  private Aggregates() {}

  static boolean has(String name) {
    return NAMES.contains(name);
  }

  static PgType typeOf(String name, PgType argument) {
    return switch (name) {
      case "count" -> PgType.INT8;
      case "sum" -> argument.kind == PgType.Kind.WHOLE ? PgType.INT8 : PgType.FLOAT8;
      case "array_agg" -> argument.arrayOrTexts();
      case "string_agg" -> PgType.TEXT;
      case "json_agg" -> PgType.JSON;
      default -> argument;
    };
  }

  /** {@code rows} holds the arguments for each row of a group, in order. */
  static @Nullable Object of(
      String name, PgType type, List<List<@Nullable Object>> rows, Catalog catalog) {
    List<@Nullable Object> all = new ArrayList<>();
    List<Object> present = new ArrayList<>();
    for (List<@Nullable Object> row : rows) {
      Object first = row.isEmpty() ? "" : row.getFirst();
      all.add(first);
      if (first != null) {
        present.add(first);
      }
    }
    var _ = catalog.work.made(all);
    if (name.equals("count")) {
      return (long) present.size();
    }
    if (name.equals("array_agg") || name.equals("json_agg")) {
      return all.isEmpty() ? null : name.equals("array_agg") ? all : catalog.json(all);
    }
    if (present.isEmpty()) {
      return null;
    }
    return switch (name) {
      case "string_agg" ->
          catalog.joined(
              present, catalog.spell(Objects.requireNonNullElse(rows.getFirst().getLast(), "")));
      case "max", "bool_or" -> Collections.max(present, Values::compare);
      case "sum" -> {
        if (type == PgType.INT8) {
          yield present.stream().mapToLong(Values::whole).reduce(0, Math::addExact);
        }
        yield present.stream().mapToDouble(each -> ((Number) each).doubleValue()).sum();
      }
      default -> Collections.min(present, Values::compare);
    };
  }
}
