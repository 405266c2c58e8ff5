package io.varve.query.sql;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Queries that stack every operator on a table {@code ev} with the columns id, tags, note and n.
 * Wherever an expression can stand, they have one that fails unless note is an array and n is small
 * and positive.
 */
final class RandomOperators {
  /** $R is a relation with the table's columns, $C those columns, and $X a number that may fail. */
  private static final List<String> RELATIONS =
      List.of(
          "SELECT $C FROM $R WHERE $X > 1",
          "SELECT $C FROM $R WHERE $X > 2 OR id = 2",
          "SELECT id, tags, note, $X + 1 AS n FROM $R",
          "SELECT DISTINCT $C FROM $R WHERE $X > 0",
          "SELECT id, tags, note, MAX($X) + 1 AS n FROM $R GROUP BY 1, 2, 3",
          "SELECT $C FROM $R GROUP BY 1, 2, 3, 4 HAVING $X > 1",
          "SELECT $C FROM $R GROUP BY tags, note, n, ROLLUP(id)",
          "SELECT $C FROM $R ORDER BY $X LIMIT 100000",
          "SELECT $C FROM $R QUALIFY RANK() OVER (PARTITION BY $X ORDER BY $X) = 1",
          "SELECT $C FROM $R UNION ALL SELECT $C FROM $R WHERE $X > 1",
          "SELECT $C FROM $R CROSS JOIN UNNEST(tags) u(item)",
          "SELECT $C FROM $R CROSS JOIN UNNEST(CAST(note AS VARCHAR ARRAY)) u(item) WHERE item <> 'q'",
          "SELECT $C FROM $R WHERE $X IN (SELECT $X FROM $R)",
          "SELECT $C FROM $R WHERE id NOT IN (SELECT $X FROM $R)",
          "SELECT $C FROM $R WHERE $X >= (SELECT MIN($X) FROM $R)",
          "SELECT $C FROM $R $J (SELECT id AS k, $X AS x FROM $R) ON id = k AND x > 1",
          "SELECT $C FROM $R $J (SELECT $X AS k FROM $R) ON $X = k",
          "SELECT $C FROM $R $J (SELECT id AS k, MAX($X) AS x FROM $R GROUP BY 1) ON id = k WHERE $X + x > 2",
          "SELECT $C FROM (SELECT id AS k, n AS x FROM $R) $J $R ON id = k AND $X >= x",
          "SELECT $C FROM $R, (SELECT n AS lo, n + $X AS hi FROM $R) WHERE $X >= lo AND $X < hi",
          "SELECT $C FROM $R $J (SELECT id AS k FROM $R) ON id = k CROSS JOIN UNNEST(CAST(note AS VARCHAR ARRAY)) u(item)");

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, $X FROM $R",
          "SELECT COUNT(*), SUM($X) FILTER (WHERE $X > 1) FROM $R",
          "SELECT $X, COUNT(DISTINCT $X) FROM $R GROUP BY 1",
          "SELECT c, COUNT(*) FROM (SELECT SUM($X) AS c FROM $R GROUP BY id) GROUP BY 1",
          "SELECT id, SUM($X) OVER (PARTITION BY id) FROM $R");

  private static final List<String> NUMBERS =
      List.of(
          "6 / n",
          "ARRAY_LENGTH(CAST(note AS VARCHAR ARRAY))",
          "MOD(LENGTH(REPEAT(note, n)), 4)",
          "MOD(n * 100000000000, 3)");

  private static final List<String> JOINS = List.of("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
  private static final Pattern MARK = Pattern.compile("\\$.");

  private final Random random;

  RandomOperators(long seed) {
    random = new Random(seed);
  }

  String next() {
    return filled(oneOf(QUERIES), random.nextInt(1, 4));
  }

  private String filled(String template, int depth) {
    return MARK.matcher(template)
        .replaceAll(mark ->
            switch (mark.group()) {
              case "$C" -> "id, tags, note, n";
              case "$X" -> oneOf(NUMBERS);
              case "$J" -> oneOf(JOINS);
              default -> depth == 0 ? "ev" : "(" + filled(oneOf(RELATIONS), depth - 1) + ")";
            });
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
