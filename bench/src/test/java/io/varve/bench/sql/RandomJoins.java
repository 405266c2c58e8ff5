package io.varve.bench.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Makes joins of three tables of {@link Events}, with terms wherever a rule might move them. DuckDB
 * takes the same text.
 */
final class RandomJoins {
  /** The number of rows in each table. */
  static final Map<String, Integer> TABLES = Map.of("large", 90, "middle", 30, "few", 8);

  private static final String COLUMNS = "id, k, n, x, u, b";

  /**
   * $T is a table, $R any of these, $C the columns, $J a kind of join, and $P a term on one row.
   */
  private static final List<String> RELATIONS =
      List.of(
          "SELECT $C FROM $R WHERE $P",
          "SELECT id, k + 1 AS k, COALESCE(n, 5) AS n, x, UPPER(u) AS u, TRUE AS b FROM $R",
          "SELECT id, 2 AS k, n * 2 AS n, x, COALESCE(u, 'a') AS u, n IS NULL AS b FROM $R",
          "SELECT MIN(id) AS id, k, SUM(n) AS n, MAX(x) AS x, u, COUNT(*) > 1 AS b FROM $R GROUP BY k, u",
          "SELECT MIN(id) AS id, k, COUNT(*) AS n, SUM(x) AS x, u, b FROM $R GROUP BY b, ROLLUP(k, u)",
          "SELECT MIN(id) AS id, MAX(k) AS k, COUNT(*) AS n, MIN(x) AS x, MAX(u) AS u, TRUE AS b FROM $R",
          "SELECT DISTINCT 0 AS id, k, 1 AS n, x, u, b FROM $R",
          "SELECT $C FROM $T ORDER BY id DESC LIMIT 6",
          "SELECT $C FROM $R UNION ALL SELECT $C FROM $T WHERE $P",
          "SELECT id, k, COUNT(*) OVER (PARTITION BY k) AS n, x, u, b FROM $R",
          "SELECT RANK() OVER (PARTITION BY u, k ORDER BY id NULLS FIRST) AS id, k, n, x, u, b FROM $R",
          "SELECT l.id, r.k, l.n, r.x, l.u, r.b FROM $R l $J $T r ON l.id = r.id");

  /** $A and $B are two aliases. */
  private static final List<String> TERMS =
      List.of(
          "$A.k = $N",
          "$A.k < $N",
          "$A.k IN (0, 2, $N)",
          "$A.k IS NULL",
          "$A.k IS NOT NULL",
          "$A.id < 2$N",
          "$A.n > $N0",
          "$A.x <= $N0",
          "$A.u = 'a'",
          "$A.u <> ''",
          "LOWER($A.u) LIKE 'a%'",
          "$A.b",
          "$A.b IS NOT TRUE",
          "COALESCE($A.k, 1) = 1",
          "$A.k + 1 > $N",
          "($A.k = 1 OR $A.k IS NULL)",
          "NOT ($A.k > $N AND $A.b)",
          "CASE WHEN $A.n IS NULL THEN 1 ELSE $A.k END < $N",
          "$A.k IN (SELECT k FROM few WHERE n > $N0)",
          "$A.k NOT IN (SELECT k FROM few WHERE id < $N)",
          "$A.n >= (SELECT AVG(n) FROM middle)",
          "($A.k = $N OR $B.k = 1)",
          "$A.n < $B.n",
          "$A.k = $B.k",
          "$A.k IS NOT DISTINCT FROM $B.k",
          "$A.n + $B.k > $N0");

  private static final List<String> KEYS =
      List.of(
          "$A.k = $B.k",
          "$A.k = $B.k",
          "$A.id = $B.id",
          "$A.id = $B.k",
          "$A.k = $B.k AND $A.u = $B.u",
          "$A.k + 1 = $B.id",
          "$A.x = $B.k",
          "LOWER($A.u) = $B.u AND $A.b = $B.b",
          "$A.id >= $B.id * 5 AND $A.id < $B.id * 5 + $N",
          "$A.k = $B.k AND $A.n BETWEEN $B.n AND $B.id");

  private static final List<String> RESULTS =
      List.of(
          "COUNT(*) AS c1, SUM($A.n) AS c2, COUNT($B.id) AS c3 @",
          "$A.k AS c1, COUNT(*) AS c2, SUM($B.n) AS c3 @ GROUP BY 1",
          "$A.u AS c1, $B.b AS c2, SUM($A.n * $B.k) AS c3 @ GROUP BY 1, 2",
          "$B.k AS c1, COUNT(DISTINCT $A.id) AS c2, MAX($A.x) AS c3 @ GROUP BY 1",
          "$A.k AS c1, $B.u AS c2, COUNT(*) AS c3 @ GROUP BY CUBE($A.k, $B.u)",
          "$A.id AS c1, $B.id AS c2, $A.n + $B.k AS c3 @");

  /** The right side of an ASOF join, and a comparison in which no two of its rows tie. */
  private static final List<List<String>> NEAREST =
      List.of(
          List.of("$T", "$A.id $O $B.id"),
          List.of("$T", "$A.k = $B.k AND $A.id $O $B.id"),
          List.of("$T", "$B.id $O $A.n AND $B.k = $A.k AND $A.u = $B.u"),
          List.of("(SELECT $C FROM $T WHERE $P)", "$A.k + 1 = $B.k AND $A.n $O $B.id - 20"),
          List.of("(SELECT $C FROM $T WHERE $P)", "$A.x = $B.k AND $A.id $O $B.id"),
          List.of("(SELECT $C FROM $T WHERE $P)", "LOWER($A.u) = $B.u AND $A.id $O $B.id"),
          List.of(
              "(SELECT MIN(id) AS id, k, n, MAX(x) AS x, MIN(u) AS u, TRUE AS b FROM $R GROUP BY k, n)",
              "$A.k = $B.k AND $A.n $O $B.n"),
          List.of(
              "(SELECT MIN(id) AS id, MAX(k) AS k, COUNT(*) AS n, x, u, TRUE AS b FROM $R GROUP BY u, x)",
              "$A.u = $B.u AND $A.x $O $B.x"));

  private static final Pattern MARK = Pattern.compile("\\$.");

  private final Random random;

  private final boolean singleMatches;
  private int subqueries;

  /** {@code singleMatches} adds ASOF joins and correlated EXISTS. */
  RandomJoins(long seed, boolean singleMatches) {
    random = new Random(seed);
    this.singleMatches = singleMatches;
  }

  /** It has three columns, c1 to c3, and no order. */
  String next() {
    int count = random.nextInt(2, singleMatches ? 4 : 5);
    StringBuilder from = new StringBuilder("FROM " + relation(2) + " t0");
    List<String> where = new ArrayList<>();
    for (int i = 1; i < count; i++) {
      String earlier = "t" + random.nextInt(i);
      String own = "t" + i;
      List<String> on = new ArrayList<>(List.of(between(oneOf(KEYS), earlier, own)));
      while (random.nextInt(3) == 0) {
        on.add(
            between(
                oneOf(TERMS.stream().filter(term -> !term.contains("SELECT")).toList()),
                earlier,
                own));
      }
      if (singleMatches && random.nextInt(3) > 0) {
        from.append(asof(earlier, own));
      } else if (random.nextInt(6) == 0) {
        from.append(" CROSS JOIN %s %s".formatted(relation(1), own));
        where.addAll(on);
      } else {
        from.append(
            " %s %s %s ON %s"
                .formatted(filled("$J", 0), relation(2), own, String.join(" AND ", on)));
      }
    }
    while (random.nextInt(5) < 3) {
      where.add(between(oneOf(TERMS), "t" + random.nextInt(count), "t" + random.nextInt(count)));
    }
    while (singleMatches && random.nextBoolean()) {
      String exists = exists("t" + random.nextInt(count), 1);
      where.add(
          random.nextInt(where.size() + 1),
          random.nextInt(4) > 0 ? exists : "(%s OR t0.k = 1)".formatted(exists));
    }
    from.append(where.isEmpty() ? "" : " WHERE " + String.join(" AND ", where));
    if (singleMatches && random.nextInt(5) == 0) {
      return "SELECT t0.k AS c1, %s AS c2, t1.id AS c3 %s".formatted(exists("t1", 1), from);
    }
    if (singleMatches && random.nextInt(10) == 0) {
      return "SELECT t0.k AS c1, COUNT(*) AS c2, MAX(t1.id) AS c3 %s GROUP BY t0.k HAVING EXISTS (SELECT 1 FROM middle e WHERE e.%s t0.k)"
          .formatted(from, oneOf(List.of("k =", "n <", "k = t0.k AND e.id >")));
    }
    return "SELECT "
        + between(oneOf(RESULTS), "t0", "t" + random.nextInt(1, count)).replace("@", from);
  }

  private String asof(String earlier, String own) {
    List<String> form = NEAREST.get(random.nextInt(NEAREST.size()));
    return " ASOF %s %s %s ON %s"
        .formatted(
            oneOf(List.of("JOIN", "LEFT JOIN")),
            filled(form.getFirst(), 1),
            own,
            filled(form.getLast().replace("$A", earlier).replace("$B", own), 0));
  }

  private String exists(String outer, int depth) {
    String own = "e" + subqueries++;
    List<String> terms = new ArrayList<>(List.of(between(oneOf(KEYS), outer, own)));
    while (random.nextBoolean()) {
      terms.add(
          depth > 0 && random.nextInt(6) == 0
              ? exists(own, depth - 1)
              : between(oneOf(TERMS), outer, own));
    }
    return "%sEXISTS (SELECT %s FROM %s %s WHERE %s)"
        .formatted(
            oneOf(List.of("", "NOT ")),
            oneOf(List.of("1", "*")),
            relation(1),
            own,
            String.join(" AND ", terms));
  }

  private String between(String template, String one, String other) {
    boolean swapped = random.nextBoolean();
    return filled(
        template.replace("$A", swapped ? other : one).replace("$B", swapped ? one : other), 0);
  }

  private String relation(int depth) {
    return depth == 0 || random.nextBoolean()
        ? '"' + oneOf(TABLES.keySet().stream().sorted().toList()) + '"'
        : "(" + filled(oneOf(RELATIONS), depth - 1) + ")";
  }

  private String filled(String template, int depth) {
    return MARK.matcher(template)
        .replaceAll(mark ->
            switch (mark.group()) {
              case "$C" -> COLUMNS;
              case "$N" -> Integer.toString(random.nextInt(1, 6));
              case "$J" -> oneOf(List.of("JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"));
              case "$O" -> oneOf(List.of(">=", ">", "<=", "<"));
              case "$P" -> filled(oneOf(TERMS).replaceAll("\\$[AB]\\.", ""), 0);
              case "$T" -> relation(0);
              default -> relation(depth);
            });
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
