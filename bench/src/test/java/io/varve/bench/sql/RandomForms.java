package io.varve.bench.sql;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Makes queries with the forms of other dialects, over {@link Events}. DuckDB takes the same text.
 */
final class RandomForms {
  /** $Q is a query with two columns, $I a whole number, $S text, $T a time and $Z a zone. */
  private static final Map<Character, List<String>> CHOICES =
      Map.of(
          'Q',
          List.of(
              "SELECT $I AS c1, $S AS c2 FROM middle WHERE $P",
              "SELECT k AS c1, u AS c2 FROM \"large\"",
              "SELECT k AS c1, u AS c2 FROM middle WHERE $P",
              "SELECT * FROM (VALUES (0, 'a'), (1, NULL), (NULL, ''), (0, 'a'), ($N, 'ab')) v(c1, c2)",
              "SELECT * FROM (($Q) $O ($Q))",
              "SELECT * FROM (($Q) $O ($Q) $O ($Q)) WHERE c1 IS DISTINCT FROM $N",
              "SELECT SUM($I) + 1 AS c1, $S AS c2 FROM middle WHERE $P GROUP BY ALL",
              "SELECT $I AS c1, MAX(u) AS c2 FROM \"large\" GROUP BY ALL HAVING COUNT(*) > 1",
              "SELECT * FROM ($Q) GROUP BY ALL",
              "SELECT COUNT(*) AS c1, 'all' AS c2 FROM few WHERE id < $N - 3 GROUP BY ALL",
              "SELECT e.n AS c1, v.name AS c2 FROM middle e LEFT JOIN (VALUES (0, 'x'), ($N, 'y')) v(k, name) ON e.k = v.k"),
          'O',
          List.of("EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL", "UNION", "UNION ALL"),
          'I',
          List.of(
              "k",
              "-k::bigint * 2",
              "($I)::text::int8",
              "'1$N'::int + k",
              "b::int",
              "CASE WHEN $P THEN n END::bigint",
              "TRY_CAST($S AS BIGINT)",
              "TRY_CAST(FLOOR(x) * 2e17 AS BIGINT) % 1",
              "(TRY_CAST(x AS DECIMAL(2, 1)) * 10)::bigint",
              "(TRY_CAST(n::text AS DECIMAL(2, 0)))::bigint",
              "EXTRACT(HOUR FROM $T)",
              "EXTRACT(DAY FROM $T)"),
          'S',
          List.of("u", "s", "k::text", "UPPER(s)::varchar || n::text", "($T)::date::text"),
          'T',
          List.of(
              "__time::timestamptz AT TIME ZONE $Z",
              "DATE_TRUNC('day', __time::timestamptz AT TIME ZONE $Z) AT TIME ZONE $Z",
              "(DATE_TRUNC('day', __time::timestamp) + INTERVAL '12 hours') AT TIME ZONE $Z",
              "TIMESTAMP '2026-03-29 12:00:00' AT TIME ZONE $Z AT TIME ZONE $Z",
              "__time + INTERVAL '1 month 2 days 03:30'",
              "__time - '1$N days 5h'::interval",
              "__time - 2 * INTERVAL '1.5 hours'",
              "__time + INTERVAL '-1 year 1 week'"),
          'Z',
          List.of(
              "'Europe/Berlin'",
              "'Asia/Kolkata'::text",
              "(CASE WHEN b THEN 'America/New_York' WHEN k > 0 THEN 'Asia/Tokyo' END)"),
          'P',
          List.of(
              "s ILIKE 'A%'",
              "s NOT ILIKE '%É'",
              "s ILIKE u || '_'",
              "s ILIKE '%0!%' ESCAPE '!'",
              "k::text < '$N'",
              "id > $N"),
          'N',
          List.of("0", "1", "2", "3", "5"));

  private static final Pattern MARK = Pattern.compile("\\$.");

  private final Random random;
  private int queries;

  RandomForms(long seed) {
    random = new Random(seed);
  }

  String next() {
    return filled("$Q");
  }

  private String filled(String template) {
    return MARK.matcher(template)
        .replaceAll(mark -> {
          char kind = mark.group().charAt(1);
          List<String> choices = CHOICES.get(kind);
          int most = kind == 'Q' && ++queries > 5 ? 4 : choices.size();
          return filled(choices.get(random.nextInt(most)));
        });
  }
}
