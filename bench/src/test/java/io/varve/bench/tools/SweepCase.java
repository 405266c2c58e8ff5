package io.varve.bench.tools;

import static java.util.Map.entry;

import io.varve.query.function.Functions;
import io.varve.query.function.Overload;
import io.varve.query.plan.Aggregate;
import io.varve.schema.ColumnType;
import io.varve.schema.Nested;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * So many calls of a function or an aggregate at once, each with its number in place of {@code #}.
 */
record SweepCase(String call, int calls, String from, boolean aggregates) {
  /** SQL for the functions on text that it cannot call by name. */
  static final Map<String, String> SYNTAX =
      Map.ofEntries(
          entry("$NESTED_OF", "PARSE_JSON(CAST(doc AS VARCHAR))"),
          entry("$NESTED_OR_NULL", "TRY_PARSE_JSON(CAST(doc AS VARCHAR))"),
          entry("$JSON_VALUE", "JSON_VALUE(doc, '$[#]')"),
          entry("$JSON_QUERY", "JSON_QUERY(doc, '$')"),
          entry("$ARRAY", "ARRAY[s, '#']"),
          entry("$ARRAY_LENGTH", "ARRAY_LENGTH(tags)"),
          entry("$ELEMENT", "ARRAY_OFFSET(tags, 9999 - #)"),
          entry("$HAS_ALL", "ARRAY_CONTAINS(tags, tags)"),
          entry("$HAS_ANY", "ARRAY_OVERLAP(ids, ids)"),
          entry("$FORMAT", "STRING_FORMAT('%9999s#', s)"),
          entry("$FOLD_CASE", "s ILIKE s || '#'"),
          entry(
              "$ZEROS",
              "(SELECT COUNT(*) FROM (SELECT 1 FROM many EXCEPT ALL SELECT # FROM large_row) t)"));

  /** They come from the registries, so a new function, aggregate or type cannot be left out. */
  static List<SweepCase> all() {
    TreeSet<String> functions = new TreeSet<>(SYNTAX.values());
    functions.add("s LIKE s || '#'");
    for (String name : Functions.names()) {
      if (!name.startsWith("$")) {
        Functions.overloads(name).forEach(overload -> functions.add(callOf(overload)));
      }
    }
    TreeSet<String> aggregates = new TreeSet<>();
    List<SweepCase> cases = new ArrayList<>();
    Stream.concat(
            Stream.of(ColumnType.values()).map(SweepCase::columnOf),
            Stream.of(Nested.values()).map(SweepCase::columnOf))
        .forEach(column -> {
          functions.add("CAST(" + column + " AS VARCHAR) || '#'");
          cases.add(new SweepCase(column, 4_096, "many", false));
          for (Aggregate.Kind kind : Aggregate.Kind.values()) {
            aggregates.add(callOf(kind).replace("?", column) + " FILTER (WHERE id <> # + 1)");
          }
        });

    for (String call : functions) {
      Stream.of("large_row", "many", "long_texts")
          .forEach(from -> cases.add(new SweepCase(call, 800, from, false)));
    }
    for (String call : aggregates) {
      for (String from :
          call.contains("sketch")
              ? List.of(
                  "many CROSS JOIN (SELECT DS_THETA(id, 1048576) AS sketch FROM many) t GROUP BY id")
              : List.of("large_row", "many", "many GROUP BY id", "long_texts GROUP BY id")) {
        cases.add(new SweepCase(call, 1, from, true));
        cases.add(new SweepCase(call, 600, from, true));
      }
    }
    String terms =
        "(SELECT __time, ABS(x + 1) + ABS(x + 2) AS x FROM ".repeat(12) + "many" + ")".repeat(12);
    cases.add(new SweepCase("SUM(x + #)", 8, terms, true));
    return cases;
  }

  String nth(int number) {
    return call.replace("#", "" + number);
  }

  static String joined(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
  }

  private static String callOf(Overload overload) {
    return overload.name()
        + "("
        + joined(
            overload.required(),
            ", ",
            i -> i == 0 ? varied(overload.parameter(i)) : columnOf(overload.parameter(i)))
        + ")";
  }

  /** Equal calls would be computed once. */
  private static String varied(ColumnType type) {
    return switch (type) {
      case LONG, DOUBLE -> columnOf(type) + " - #";
      case STRING -> "s || '#'";
      case BOOLEAN -> "id > #";
      case TIMESTAMP -> "MILLIS_TO_TIMESTAMP(id + #)";
    };
  }

  private static String callOf(Aggregate.Kind kind) {
    return switch (kind) {
      case COUNT, AVG -> kind + "(DISTINCT ?)";
      case SUM, MIN, MAX, EARLIEST, LATEST, VAR_POP, VAR_SAMP -> kind + "(?)";
      case WIDE_SUM -> "SUM(CAST(? AS DECIMAL(18, 2)))";
      case APPROX_COUNT_DISTINCT -> kind + "(?, 21)";
      case THETA -> "APPROX_COUNT_DISTINCT_DS_THETA(?, 1048576)";
      case THETA_UNION -> "APPROX_COUNT_DISTINCT_DS_THETA(sketch, 1048576)";
      case APPROX_QUANTILE -> kind + "(?, 0.5, 65535)";
      case STRING_AGG -> kind + "(?, REPEAT('-', 1000))";
    };
  }

  private static String columnOf(ColumnType type) {
    return switch (type) {
      case LONG -> "id";
      case DOUBLE -> "x";
      case STRING -> "s";
      case BOOLEAN -> "flag";
      case TIMESTAMP -> "__time";
    };
  }

  private static String columnOf(Nested type) {
    return switch (type) {
      case JSON -> "doc";
      case STRINGS -> "tags";
      case LONGS -> "ids";
    };
  }
}
