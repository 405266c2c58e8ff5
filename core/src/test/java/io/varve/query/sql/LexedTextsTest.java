package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VarveException;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.LexedTexts;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LexedTextsTest {
  private static final List<String> TEXTS =
      List.of(
          "SELECT ?, 'a', 1.50, ? FROM t",
          "SELECT DECIMAL '2.5', -? -- ?\n, '?' || ?;",
          "SELECT ? FROM t AT SNAPSHOT ? WHERE n > 5",
          "SELECT ?, ? FROM t AT SNAPSHOT 'x'",
          "SELECT ? IN (" + "1, ".repeat(16) + "?)",
          "SELECT DECIMAL ?");

  private final LexedTexts texts = new LexedTexts();

  @Test
  void aKnownTextIsLexedAsANewOneIs() {
    Random random = new Random(0);
    for (int now = 0; now < 20_000; now++) {
      var query =
          new SqlQuery(
              TEXTS.get(random.nextInt(TEXTS.size())),
              Stream.generate(() -> anyValue(random)).limit(random.nextInt(1, 4)).toList(),
              "UTC",
              now);
      assertThat(outcome(texts::of, query)).as("%s", query).isEqualTo(outcome(Lexed::of, query));
    }
  }

  @Test
  void otherValuesShareTheShape() {
    List<Lexed> both =
        Stream.of(1, 2)
            .map(n -> texts.of(new SqlQuery("SELECT ?", List.of(Value.ofLong(n)), "UTC", 0)))
            .toList();
    assertThat(both.getLast().shape).isSameAs(both.getFirst().shape);
  }

  private static Value anyValue(Random random) {
    int n = random.nextInt(3);
    return switch (random.nextInt(8)) {
      case 0 -> Value.ofLong(n);
      case 1 -> Value.ofString("s" + n);
      case 2 -> Value.ofDouble(n);
      case 3 -> Value.ofDecimal(BigDecimal.valueOf(15, n));
      case 4 -> Value.ofTimestamp(n);
      case 5 -> Value.ofDate(n);
      case 6 -> Value.ofBoolean(n == 0);
      default -> Value.nullOf(ColumnType.values()[random.nextInt(ColumnType.values().length)]);
    };
  }

  private static Object outcome(Function<SqlQuery, Lexed> lexer, SqlQuery query) {
    try {
      Lexed lexed = lexer.apply(query);
      return List.of(lexed.query, lexed.shape, lexed.slots, lexed.snapshots);
    } catch (VarveException refusal) {
      return refusal.getMessage();
    }
  }

  @Test
  void aTextKeepsTheMeaningOfEachProtocol() {
    var cache = new LexedTexts();
    var plain = new SqlQuery("SELECT SUM(n) / ? FROM t", List.of(Value.ofLong(100)), "UTC", 0);

    for (SqlQuery query :
        List.of(plain, plain.withStrictCasts(), plain.withPostgres(true), plain)) {
      assertThat(cache.of(query).shape).isEqualTo(Lexed.of(query).shape);
    }
  }
}
