package io.varve.router.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import io.varve.http.Access;
import io.varve.http.Grant;
import io.varve.query.exec.MemoryPool;
import io.varve.router.freshness.Age;
import io.varve.router.postgres.dialect.Tokenizer;
import io.varve.router.postgres.dialect.Translation;
import io.varve.router.postgres.dialect.Translator;
import io.varve.router.postgres.types.PgType;
import io.varve.router.sql.SqlResult;
import io.varve.segment.column.RowBatch;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SessionPartsTest {
  private final Settings settings = new Settings(Map.of("options", "-c varve.min_commit=7"), 1);

  @Test
  void aPartialAnswerIsAnErrorUnlessTheSessionAllowsIt() {
    var partial =
        new SqlResult(
            List.of(), List.of(), RowBatch.of(0, List.of()), 1, false, true, Age.UNKNOWN, 0, 0);
    assertThatThrownBy(() -> Queries.requireWhole(partial, settings))
        .hasMessageContaining("partial");
    settings.set("varve.allow_partial", "on", false);
    Queries.requireWhole(partial, settings);
  }

  @Test
  void settingsBecomeTheQueryContextAndBadOnesChangeNothing() {
    settings.set("statement_timeout", "2s", false);
    settings.set("TimeZone", "europe/berlin", false);
    for (String bad :
        List.of("varve.lvie", "varve.maxAgeMillis", "timezone", "search_path", "role")) {
      assertThatThrownBy(() -> settings.set(bad, "x", false)).isInstanceOf(VarveException.class);
    }
    assertThat(settings.context().values())
        .isEqualTo(Map.of("minCommit", "7", "timeout", "2000", "sqlTimeZone", "Europe/Berlin"));
  }

  @ParameterizedTest
  @CsvSource({"3, +03:00", "-3, -03:00", "UTC+3, -03:00", "GMT-05:30, +05:30", "+02:00, -02:00"})
  void offsetsHaveTheSignsThatPostgresGivesThem(String given, String offset) {
    settings.set("timezone", given, false);
    assertThat(settings.zone()).isEqualTo(ZoneOffset.of(offset));
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, false, , 8402",
    "192.0.2.1, true, , 8402",
    "192.0.2.1, false, , 0",
    "192.0.2.1, false, 5432, 5432",
    "127.0.0.1, true, 0, 0"
  })
  void tokensAreTakenUnencryptedOnlyOnLoopbackOrIfAsked(
      String host, boolean tls, @Nullable String given, int port) {
    Map<String, String> set = given == null ? Map.of() : Map.of("postgres.port", given);
    var config = new NodeConfig("r", Role.ROUTER, host, 8400, Path.of(""), "", Map.of(), set, null);
    assertThat(PostgresServer.portOf(config, tls)).isEqualTo(port);
  }

  @Test
  void oneCursorThatIsLargerThanTheBudgetLeavesRoomForOthers() {
    var holdings = new Holdings(new MemoryPool(100 << 20), 40 << 20, 1);
    try (var greedy =
            holdings.open(new Grant("acme", Access.TENANT, new Tenant("acme", Map.of())));
        var other = holdings.open(new Grant("admin", Access.ADMIN, null))) {
      var _ = greedy.hold(50 << 20);
      assertThatCode(() -> other.hold(1 << 20)).doesNotThrowAnyException();
    }
  }

  @Test
  void aParameterThatIsNamedOftenIsReadOnce() {
    Translation.Filled filled = filled("s = ANY($1) OR ".repeat(100), "{text}");
    assertThat(filled.values())
        .hasSize(100)
        .allSatisfy(value -> assertThat(value).isSameAs(filled.values().getFirst()));
  }

  @Test
  void literalsThatStandForParametersAreBounded() {
    String times = "{" + "2027-01-05,".repeat(999) + "2027-01-05}";
    assertThatThrownBy(() -> filled("c = ANY($1::timestamp[]) OR ".repeat(100), times))
        .hasMessageContaining("length in characters");
  }

  private static Translation.Filled filled(String terms, String parameter) {
    return Translator.translate(
            Tokenizer.statementsOf("SELECT 1 FROM t WHERE " + terms + "false").getFirst())
        .fill(List.of(parameter), List.of(PgType.UNKNOWN), ZoneOffset.UTC);
  }

  @Test
  void oneTenantsUnreadRowsLeaveRoomForOthersAndEndWithItsConnection() {
    var pool = new MemoryPool(100 << 20);
    var holdings = new Holdings(pool, 40 << 20, 1);
    var acme = new Grant("acme", Access.TENANT, new Tenant("acme", Map.of()));
    try (Holdings.Account greedy = holdings.open(acme);
        Holdings.Account other = holdings.open(new Grant("admin", Access.ADMIN, null))) {
      var _ = greedy.hold(11 << 20);
      assertThatThrownBy(() -> greedy.hold(1 << 20)).hasMessageContaining("close some cursors");
      assertThatThrownBy(() -> holdings.open(acme)).hasMessageContaining("connections");
      var _ = other.hold(1 << 20);
      assertThat(pool.usedBytes()).isGreaterThan(12 << 20);
    }
    assertThat(pool.usedBytes()).isZero();
    assertThat(holdings.bytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT Spend AS count, t.value, day FROM public.Clicks t ORDER BY count DESC => SELECT spend AS "count", t."value", "day" FROM druid.clicks t ORDER BY "count" DESC
          SELECT EXTRACT(day FROM t), CAST(t AS date), t - INTERVAL '1' day => SELECT EXTRACT(day FROM t), CAST(t AS date), t - INTERVAL '1' day
          SELECT SUM(a) OVER (ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) => SELECT SUM(a) OVER (rows BETWEEN 1 preceding AND current row)
          SELECT E'it\\'s', $$;$$ /* a /* b */ */ WHERE $2 = $1 => SELECT 'it''s', ';' WHERE ? = ?
          SELECT a LIKE 'x' || f(b LIKE c)::text, a NOT ILIKE CASE WHEN b THEN t.c END d => SELECT a LIKE 'x' || f(b LIKE c ESCAPE '\\' )::text ESCAPE '\\' , a NOT ILIKE CASE WHEN b THEN t.c END ESCAPE '\\'  d
          """)
  void translates(String sql, String expected) {
    Translation translation = Translator.translate(Tokenizer.statementsOf(sql).getFirst());
    assertThat(
            translation
                .fill(List.of(1L, 2L), List.of(PgType.INT8, PgType.INT8), ZoneOffset.UTC)
                .sql())
        .isEqualTo(expected);
  }
}
