package io.varve.router.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.router.postgres.catalog.CatalogQuery;
import io.varve.router.postgres.dialect.CommandParser;
import io.varve.router.postgres.dialect.ParameterTypes;
import io.varve.router.postgres.dialect.Tokenizer;
import io.varve.router.postgres.dialect.Tokens;
import io.varve.router.postgres.dialect.Translation;
import io.varve.router.postgres.dialect.Translator;
import io.varve.router.postgres.types.BinaryValues;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.Rows;
import io.varve.router.postgres.types.TextValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever a client sends, each reader gives a value or an error that is meant for users. */
final class ParsersFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 20_000);
  private static final String OTHERS =
      """
      BEGIN ISOLATION LEVEL REPEATABLE READ , READ ONLY ; SET LOCAL TIME ZONE - 3 ; ROLLBACK TO SAVEPOINT a
      DECLARE c BINARY NO SCROLL CURSOR WITH HOLD FOR SELECT $1 :: timestamptz ; FETCH FORWARD 1e99 FROM c
      SELECT day , CAST ( $2 AS double precision ) AS count FROM public.t WHERE a = ANY ( $1 ) AND b <> ALL ( '{1}' ) LIMIT $3
      SELECT extract ( dow FROM t ) , E'\\x41\\u00e9' , $a$ $ $a$ /* /* */ */ FROM t WHERE c = ANY ( ARRAY [ 1 ] ) -- x
      """;

  private final Random random = new Random(Long.getLong("fuzz.seed", 57));

  private static void mustNotBreak(Object input, Runnable reading) {
    try {
      reading.run();
    } catch (VarveException refused) {
      assertThat(refused.code()).as("%s", input).isNotEqualTo(ErrorCode.INTERNAL);
    } catch (RuntimeException | StackOverflowError bug) {
      throw new AssertionError(input.toString(), bug);
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Test
  void statementsWithChangedWords() {
    List<List<String>> seeds =
        (CatalogQueryTest.CASES + OTHERS)
            .lines()
            .map(line -> List.of(line.split(" => ", -1)[0].split(" |(?=[(),])|(?<=[(),])", -1)))
            .toList();
    for (int round = 0; round < ROUNDS; round++) {
      List<String> words = new ArrayList<>(any(seeds));
      for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
        int at = random.nextInt(words.size());
        switch (random.nextInt(4)) {
          case 0 -> words.set(at, "");
          case 1 -> words.add(at, any(any(seeds)));
          case 2 -> words.set(at, any(any(seeds)));
          default ->
              words.set(at, words.get(at).substring(random.nextInt(words.get(at).length() + 1)));
        }
      }
      String sql = String.join(" ", words);
      mustNotBreak(sql, () -> Tokenizer.statementsOf(sql).forEach(ParsersFuzzTest::read));
    }
  }

  private static void read(Tokens tokens) {
    var statement = new Prepared(CommandParser.parse(tokens), List.of());
    List<Object> values = Collections.nCopies(statement.parameters.size(), "1");
    if (statement.onTables != null) {
      Translation translation = statement.onTables.translation();
      var _ = ParameterTypes.marksOf(statement.parameters, translation.slots());
      var _ = translation.fill(values, statement.parameters, ZoneOffset.UTC);
    }
    Limits limits = Limits.NONE.withMaxBytes(1 << 20);
    var query = new CatalogQuery(statement.tokens());
    var settings = new Settings(Map.of(), 1);
    List<PgType> types =
        query
            .describe(statement.parameters, CatalogQueryTest.TABLES, settings, limits)
            .parameters();
    Rows rows = query.run(types, values, CatalogQueryTest.TABLES, settings, limits);
    if (rows.count() > 0) {
      var _ =
          new Cursor(rows, null).write(rows.count(), _ -> true, ZoneOffset.UTC, Unpooled.buffer());
    }
  }

  @Test
  void parametersOfAnyBytes() {
    var translation = Translator.translate(Tokenizer.statementsOf("SELECT $1").getFirst());
    List<String> pieces =
        List.of("{", "}", "\"", "\\", ",", " ", "1", "-", "e9", ".", "2027-01-05", "NULL");
    for (int round = 0; round < ROUNDS; round++) {
      PgType type = any(List.of(PgType.values()));
      byte[] bytes = new byte[any(List.of(0, 1, 2, 4, 8, 10, 12, 16, 28))];
      IntStream.range(0, bytes.length)
          .forEach(i -> bytes[i] = (byte) (random.nextBoolean() ? 0 : random.nextInt()));
      String text =
          Stream.generate(() -> any(pieces)).limit(random.nextInt(7)).collect(Collectors.joining());
      Consumer<Object> use =
          value -> translation.fill(List.of(value), List.of(PgType.UNKNOWN), ZoneOffset.UTC);
      mustNotBreak(
          type + Arrays.toString(bytes),
          () -> use.accept(BinaryValues.read(Unpooled.wrappedBuffer(bytes), type)));
      mustNotBreak(type + text, () -> use.accept(TextValues.parse(text, type, ZoneOffset.UTC)));
    }
  }

  @Test
  void decimalsSurviveTheBinaryFormat() {
    for (int round = 0; round < ROUNDS; round++) {
      var units =
          new BigInteger(random.nextInt(130), random)
              .multiply(BigInteger.TEN.pow(random.nextInt(9)));
      var value = new BigDecimal(random.nextBoolean() ? units : units.negate(), random.nextInt(40));
      ByteBuf cell = Unpooled.buffer();
      BinaryValues.writeCell(value, PgType.NUMERIC, true, ZoneOffset.UTC, cell);
      assertThat(BinaryValues.read(cell.skipBytes(Integer.BYTES), PgType.NUMERIC)).isEqualTo(value);
    }
  }
}
