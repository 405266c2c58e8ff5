package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VarveException;
import io.varve.query.function.Functions;
import io.varve.query.function.Overload;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gives each argument of each function a null: as a literal, as a typed one, and from a row. */
class NullArgumentsTest {
  /** The manual says what these make of a null. */
  private static final Set<String> SKIPPING = Set.of("GREATEST", "LEAST");

  /** The registry has these with other parameters than SQL gives them. */
  private static final Set<String> REBOUND =
      Set.of("TIME_SHIFT", "TIME_EXTRACT", "TIME_PARSE", "TIME_FORMAT");

  /** Calls that the binder builds. Each {@code <TYPE>} is an argument that may differ by row. */
  private static final List<String> FORMS =
      List.of(
          "TRIM(<STRING>)",
          "TRIM(BOTH <STRING> FROM <STRING>)",
          "TRIM(LEADING <STRING> FROM <STRING>)",
          "TRIM(TRAILING <STRING> FROM <STRING>)",
          "POSITION(<STRING> IN <STRING> FROM <LONG>)",
          "SUBSTRING(<STRING> FROM <LONG> FOR <LONG>)",
          "<STRING> || <STRING>",
          "<STRING> LIKE <STRING>",
          "MOD(<LONG>, <DOUBLE>)",
          "DIV(<LONG>, <DOUBLE>)",
          "DIV(<LONG>, <LONG>)",
          "SAFE_DIVIDE(<LONG>, <LONG>)",
          "ROUND(<LONG> * 1.5, <LONG>)",
          "TRUNCATE(<LONG> / 1.5, <LONG>)",
          "TIME_FLOOR(<TIMESTAMP>, 'P1D')",
          "TIME_CEIL(<TIMESTAMP>, 'P1D')",
          "DATE_TRUNC('day', <TIMESTAMP>)",
          "TIME_SHIFT(<TIMESTAMP>, 'P1D', <LONG>)",
          "TIME_EXTRACT(<TIMESTAMP>, 'DAY')",
          "TIME_PARSE(<STRING>, 'd')",
          "TIME_FORMAT(<TIMESTAMP>)",
          "TIME_IN_INTERVAL(<TIMESTAMP>, '2027/P1Y')",
          "TIMESTAMPADD(MONTH, <LONG>, <TIMESTAMP>)",
          "TIMESTAMPADD(DAY, <LONG>, <TIMESTAMP>)",
          "TIMESTAMPDIFF(MONTH, <TIMESTAMP>, <TIMESTAMP>)",
          "TIMESTAMP_TO_MILLIS(<TIMESTAMP>)",
          "MILLIS_TO_TIMESTAMP(<LONG>)",
          "ARRAY_OFFSET(ARRAY[1, 2], <LONG>)",
          "ARRAY_ORDINAL(ARRAY[1, 2], <LONG>)",
          "JSON_VALUE(<STRING>, '$')",
          "JSON_QUERY(<STRING>, '$')",
          "PARSE_JSON(<STRING>)");

  private final SmallTables tables =
      new SmallTables()
          .with(
              "t",
              "LONG1 long, DOUBLE1 double, STRING1 string, TIMESTAMP1 timestamp,"
                  + " LONG0 long, DOUBLE0 double, STRING0 string, TIMESTAMP0 timestamp",
              "1 1 11 1800000000000 null null null null");

  static Stream<String> calls() {
    return Stream.concat(
        FORMS.stream(),
        Functions.names().stream()
            .filter(name ->
                !name.startsWith("$") && !SKIPPING.contains(name) && !REBOUND.contains(name))
            .sorted()
            .flatMap(name -> Functions.overloads(name).stream())
            .flatMap(NullArgumentsTest::callsOf));
  }

  private static Stream<String> callsOf(Overload function) {
    int most = function.parameters().size() + (function.repeats() ? 1 : 0);
    return IntStream.rangeClosed(function.required(), most)
        .mapToObj(count ->
            IntStream.range(0, count).mapToObj(i -> "<" + function.parameter(i) + ">").toList())
        .map(arguments -> '"' + function.name() + "\"(" + String.join(", ", arguments) + ")");
  }

  @ParameterizedTest
  @MethodSource("calls")
  void aNullArgumentGivesNull(String call) {
    String[] pieces = call.split("[<>]", -1);
    List<String> others = new ArrayList<>();
    for (int nulled = 1; nulled < pieces.length; nulled += 2) {
      String type = pieces[nulled];
      String sqlType =
          switch (ColumnType.valueOf(type)) {
            case LONG -> "BIGINT";
            case STRING -> "VARCHAR";
            default -> type;
          };
      for (String absent : List.of("NULL", "CAST(NULL AS " + sqlType + ")", type + "0")) {
        StringBuilder sql = new StringBuilder();
        for (int i = 0; i < pieces.length; i++) {
          sql.append(i % 2 == 0 ? pieces[i] : i == nulled ? absent : pieces[i] + "1");
        }
        String value = valueOf(sql.toString());
        if (!value.equals("null")) {
          others.add(sql + " gives " + value);
        }
      }
    }
    assertThat(others).isEmpty();
  }

  private String valueOf(String expression) {
    try {
      return tables.select("SELECT " + expression + " FROM t");
    } catch (VarveException refused) {
      return refused.getMessage();
    }
  }
}
