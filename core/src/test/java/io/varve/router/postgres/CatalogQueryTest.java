package io.varve.router.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.router.postgres.catalog.CatalogQuery;
import io.varve.router.postgres.dialect.Tokenizer;
import io.varve.router.postgres.types.Rows;
import io.varve.router.postgres.types.TextValues;
import io.varve.router.sql.Listed;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import java.lang.management.ManagementFactory;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected rows are those that PostgreSQL 15 gives for the same tables. */
final class CatalogQueryTest {
  static final List<Listed> TABLES =
      List.of(
          new Listed(
              "druid",
              "clicks",
              "TABLE",
              List.of(
                  Column.TIME,
                  new Column("price", ColumnType.LONG, new Decimal(12, 2)),
                  Column.of("tags", Nested.STRINGS)),
              null),
          new Listed(
              "druid", "Top", "VIEW", List.of(new Column("n", ColumnType.LONG)), "SELECT 1"));

  static final String CASES =
      """
      SELECT relname, relkind, c.oid::regclass FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname OPERATOR(pg_catalog.~) '^(public)$' COLLATE pg_catalog.default ORDER BY 1 => Top v "Top"; clicks r clicks
      SELECT attname, format_type(atttypid, atttypmod), attnotnull, (SELECT adbin FROM pg_attrdef d WHERE d.adrelid = a.attrelid) FROM pg_attribute a WHERE attrelid = 'public.clicks'::regclass AND attnum > 0 ORDER BY attnum => __time timestamp with time zone t null; price numeric(12,2) f null; tags text[] f null
      SELECT table_name, count(*), string_agg(column_name::text, '+' ORDER BY ordinal_position DESC), max(numeric_scale) FROM information_schema.columns WHERE table_schema = current_schema() GROUP BY 1 HAVING count(*) > 1 => clicks 3 tags+price+__time 2
      SELECT c.relname FROM pg_class c LEFT JOIN (pg_attribute a JOIN pg_type t ON t.oid = a.atttypid AND typname = 'numeric') ON a.attrelid = c.oid WHERE c.relname = ANY (ARRAY['clicks', 'Top']) AND t.oid IS NULL => Top
      SELECT relname, amname FROM pg_am RIGHT JOIN pg_class ON relam = pg_am.oid WHERE relname IN ('clicks', 'Top') ORDER BY amname DESC => Top null; clicks heap
      SELECT x, row_number() OVER (PARTITION BY x % 2 ORDER BY x DESC) FROM generate_series(1, 5) x ORDER BY x LIMIT 3 OFFSET 1 => 2 2; 3 2; 4 1
      SELECT format('%s is 100%% $1 %I, %L.', 'a$', 'B', 'it''s'), to_json(ARRAY['a', NULL]), string_to_array('a,,b', ',') => a$ is 100% $1 "B", 'it''s'. ["a",null] {a,"",b}
      SELECT unnest(ARRAY['a', 'b']), generate_series(1, 3) => a 1; b 2; null 3
      WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4) SELECT array_agg(n), sum(n) FROM r => {1,2,3,4} 10
      SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v(k, s) JOIN (SELECT 2 AS k UNION SELECT 3) u USING (k) => 2 b
      (SELECT 1 UNION ALL SELECT 2 UNION ALL SELECT 2) EXCEPT SELECT 1 ORDER BY 1 => 2
      SELECT DISTINCT ON (x / 2) x FROM generate_series(0, 3) x ORDER BY x / 2, x DESC => 1; 3
      SELECT 1 IN (2, NULL), 1 NOT IN (SELECT 2), NULL::int IS NOT DISTINCT FROM NULL, 3 <> ALL ('{1,2}'), 2 BETWEEN 1 AND 3 AND NOT false => null t t t t
      SELECT 'a_c' LIKE 'a\\_%', 'abc' LIKE 'a\\_%', 'A.' ILIKE 'a.', E'a\\tb' ~ 'a\\sb', $q$it's$q$, trim(both '"' from '"x"'), substring('hello' from 2 for 3) => t f t t it's x ell
      SELECT to_regtype('int8[]'), to_regclass('nope'), 'numeric'::regtype::oid, quote_ident('user'), (parse_ident('A."B"'))[2], CASE 2 WHEN 1 THEN 'x' ELSE 'y' END => bigint[] null 1700 "user" B y
      SELECT EXISTS (SELECT 1 FROM pg_type e WHERE e.typarray = t.oid), ARRAY(SELECT typname FROM pg_type e WHERE e.oid = t.typelem) FROM pg_type t WHERE typname IN ('_text', 'text') ORDER BY typname => t {text}; f {}
      SELECT count(*), max(indexrelid), bool_or(pg_get_indexdef(indexrelid) > '') FROM pg_index WHERE indrelid = 'clicks'::regclass => 0 null null
      """;

  static Stream<String> cases() {
    return CASES.lines();
  }

  private static Rows run(String sql, Limits limits) {
    return new CatalogQuery(Tokenizer.statementsOf(sql).getFirst())
        .run(List.of(), List.of(), TABLES, new Settings(Map.of(), 1), limits);
  }

  static String rowsOf(String sql) {
    Rows rows = run(sql, Limits.NONE);
    return IntStream.range(0, rows.count())
        .mapToObj(row ->
            IntStream.range(0, rows.fields().size())
                .mapToObj(i ->
                    TextValues.spell(
                        Objects.requireNonNullElse(rows.value(row, i), "null"), ZoneOffset.UTC))
                .collect(Collectors.joining(" ")))
        .collect(Collectors.joining("; "));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void answersAsPostgresDoes(String line) {
    String[] parts = line.split(" => ", -1);
    assertThat(rowsOf(parts[0])).isEqualTo(parts[1]);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM pg_attribute a, pg_attribute b, pg_attribute c WHERE a.attnum + b.attnum + c.attnum < 0",
        "SELECT generate_series(1, 2000000000)",
        "WITH RECURSIVE r(s) AS (SELECT 'x' UNION ALL SELECT s || s FROM r) SELECT * FROM r",
        "WITH RECURSIVE r(a) AS (SELECT NULL UNION ALL SELECT row(a, a) FROM r) SELECT * FROM r",
        "SELECT 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' ~ '(.*a){25}b'"
      })
  void endlessWorkIsRefused(String sql) {
    assertThatThrownBy(() -> rowsOf(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageMatching("(?s).*(limit|MiB).*");
  }

  static Stream<String> largeWork() {
    String many = "x, ".repeat(399) + "x";
    String wide = "lower(s), ".repeat(99) + "s";
    String rows = " FROM generate_series(1, 1000) n";
    return Stream.of(
        "format('" + "%s".repeat(400) + "', " + many + ")",
        "to_json(ARRAY[" + many + "])",
        "json_build_object('a', ARRAY[" + many + "])",
        "(SELECT json_agg(x) FROM generate_series(1, 400))",
        "ARRAY[" + many + "]",
        "ARRAY[" + many + "]::int",
        "(SELECT string_agg('a', ARRAY[" + many + "]))",
        "row(".repeat(27) + "'a b'" + ")".repeat(27) + "::text",
        "string_to_array(replace(x, 'a', 'a,a,a,a,a,'), ',')",
        "string_to_array(x || ',', ',')" + rows,
        "('{' || x || '}')::text[]" + rows,
        "x::regproc" + rows,
        "1 FROM generate_series(1, 5000) n GROUP BY " + "n, ".repeat(4_999) + "n",
        wide + rows + ", (SELECT '" + "A".repeat(96) + "' AS s) b");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("largeWork")
  void memoryIsChargedBeforeItIsTaken(String select) {
    String sql =
        "SELECT q.* FROM (SELECT '%s'::text AS x) a, LATERAL (SELECT %s) q"
            .formatted("a".repeat(200_000), select);
    Limits limits = Limits.NONE.withMaxBytes(8 << 20);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> run(sql, limits))
        .hasMessageMatching(".*(bytes of memory|limit|not a number).*");

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(48 << 20);
  }

  @Test
  void aResultHoldsOnlyItsOwnRows() {
    assertThat(run("SELECT count(*) FROM generate_series(1, 100000)", Limits.NONE).bytes())
        .isLessThan(1_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          SELECT 1 FROM pg_class => true
          SELECT * FROM INFORMATION_SCHEMA.TABLES => true
          SELECT current_user => true
          SELECT pg_catalog.version() => true
          SELECT version, pg_class FROM clicks => false
          SELECT pg_catalog.count(*) AS user FROM public.pg_class => false
          """)
  void takesOnlyWhatNamesTheCatalog(String sql, boolean taken) {
    assertThat(CatalogQuery.takes(Tokenizer.statementsOf(sql).getFirst())).isEqualTo(taken);
  }
}
