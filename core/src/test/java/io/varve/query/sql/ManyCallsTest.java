package io.varve.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Calls functions and aggregates many times over, on large values, in a JVM whose heap is a few
 * times the query's limit, so that uncounted memory would show. Each must be answered or refused.
 */
class ManyCallsTest {
  private static final int SCAN_BYTES = 16 << 20;
  private static final int POOL_BYTES = 96 << 20;
  private static final String HEAP = "-Xmx192m";

  /** So many calls in one query, each with its number in place of {@code #}. */
  private record Case(String call, int calls, String from) {
    String sql() {
      return "SELECT " + joined(calls, ", ", i -> call.replace("#", "" + i)) + " FROM " + from;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          APPROX_QUANTILE(id, 0.5, 65535); 1; many GROUP BY id; TOO_LARGE
          APPROX_QUANTILE(id, 0.5, 65535); 1; many GROUP BY flag; answered
          ARRAY_OFFSET(tags, #); 500; large_row; answered
          ARRAY_CONTAINS(tags, tags); 100; large_row; answered
          REGEXP_LIKE('b', LEFT(s, 3000)); 800; large_row; answered
          REGEXP_LIKE('b', huge); 1; large_row; TOO_LARGE
          'b' LIKE huge; 20; large_row; answered
          SUM(LENGTH(s) + #); 800; many; answered
          ARRAY[s, '#']; 800; many; TOO_LARGE
          BTRIM(s); 800; many; TOO_LARGE
          """)
  void whatOnceFilledTheHeap(String call, String calls, String from, String outcome)
      throws IOException, InterruptedException {
    assertThat(sweep(call, calls, from)).contains(": " + outcome);
  }

  /** The sweep on a cluster has larger heaps, which would hide some uncounted memory. */
  @Test
  void aSampleOfOtherCalls() throws IOException, InterruptedException {
    String cases =
        """
        SIGN(x); 800; many
        APPROX_QUANTILE(id, 0.5, 65535) FILTER; 600; large_row
        MAX(ids) FILTER; 1; many
        MIN(doc) FILTER; 600; many
        SUM(x) FILTER; 600; many GROUP BY id
        COUNT(DISTINCT s) FILTER; 1; many
        COUNT(DISTINCT ids) FILTER; 1; large_row
        APPROX_COUNT_DISTINCT(x, 21) FILTER; 1; many GROUP BY id
        LOWER(s); 800; large_row
        APPROX_QUANTILE(tags, 0.5, 65535) FILTER; 600; large_row
        LEAST(id); 800; many
        VAR_POP(flag) FILTER; 1; many
        AVG(DISTINCT __time) FILTER; 1; large_row
        MIN(__time) FILTER; 600; many GROUP BY id
        SUM(ids) FILTER; 600; large_row
        """;
    String[] arguments =
        cases.strip().replace("FILTER", "FILTER (WHERE id <> # + 1)").split("; |\n", -1);

    assertThat(sweep(arguments).lines().filter(line -> line.startsWith("Case"))).hasSize(15);
  }

  /** Each needs more than its limit, and the query beside it differs only in needing less. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          MAX(REPEAT('#', 1000) || CAST(id AS VARCHAR)); 4000; 6500; a; я
          SUM(CAST(id AS DECIMAL(38, 0)) * 1000000000.5 * #); 4000; 1500; 1; POWER
          APPROX_QUANTILE(id, 0.5, #); 4; 400; 1000; 1500
          """)
  void whatWasCountedTooLow(String call, int groups, int kibibytes, String small, String large) {
    SmallTables tables =
        new SmallTables()
            .with("t", "id long", joined(20_000, "; ", i -> "" + (groups > 4 ? i % groups : i)));
    tables.limits = Limits.NONE.withMaxBytes((long) kibibytes << 10);
    String sql = "SELECT " + call + " FROM t GROUP BY MOD(id, " + groups + ") LIMIT 1";

    assertThat(tables.select(sql.replace("#", small))).isNotEmpty();
    assertThatThrownBy(() ->
            tables.select(
                sql.replace(
                    "#", large.replace("POWER", joined(40, " * ", _ -> "999999999999999999")))))
        .hasMessageContaining("bytes of memory");
  }

  @Test
  void termsAreBoundedWithoutAPoolToo() {
    SmallTables tables = new SmallTables().with("t", "x long", "1");
    tables.limits = Limits.NONE.withMaxBytes(SCAN_BYTES);
    IntFunction<String> nested =
        levels ->
            "SELECT x FROM "
                + "(SELECT ABS(x + 1) + ABS(x + 2) AS x FROM ".repeat(levels)
                + "t"
                + ")".repeat(levels);

    assertThat(tables.select(nested.apply(6))).isEqualTo("253");
    assertThatThrownBy(() -> tables.select(nested.apply(12))).hasMessageContaining("so many terms");
  }

  /** The same calls with room for every cache, for some, and for hardly any. */
  @Test
  void cachesChangeNoAnswer() {
    Random random = new Random(1);
    int[] lengths = random.ints(5, 0, 10_000).toArray();
    lengths[0] = 0;
    int[] indexes = random.ints(200, -5, 10_000).toArray();
    SmallTables tables =
        new SmallTables()
            .with(
                "t",
                "ids long[], i long",
                joined(
                    200,
                    "; ",
                    row ->
                        "["
                            + joined(lengths[row / 40], ",", i -> "" + 3 * i)
                            + "] "
                            + indexes[row]));
    String expected =
        joined(
            200,
            "; ",
            row ->
                joined(
                    20,
                    " ",
                    call -> {
                      int index = indexes[row] + call;
                      return index >= 0 && index < lengths[row / 40] ? "" + 3 * index : "null";
                    }));
    for (long bytes : new long[] {Long.MAX_VALUE, 2 << 20, 400 << 10}) {
      tables.limits = Limits.NONE.withMaxBytes(bytes);
      assertThat(tables.select(new Case("ARRAY_OFFSET(ids, i + #)", 20, "t").sql()))
          .isEqualTo(expected);
    }
  }

  private static String sweep(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                HEAP,
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Sweep.class.getName()));
    command.addAll(List.of(arguments));
    Process sweep = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(sweep.getInputStream().readAllBytes(), UTF_8);
    assertThat(sweep.waitFor()).as(output).isZero();
    return output;
  }

  private static String joined(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
  }

  /** Runs the cases that it is given, as three arguments each. */
  static final class Sweep {
    private Sweep() {}

    public static void main(String[] args) {
      SmallTables tables = tables();
      Duration timeout = Duration.ofSeconds(args.length == 3 ? 100 : 2);
      for (int i = 0; i < args.length; i += 3) {
        run(new Case(args[i], Integer.parseInt(args[i + 1]), args[i + 2]), tables, timeout);
        tables.forgetScans();
      }
    }

    private static void run(Case each, SmallTables tables, Duration timeout) {
      System.out.print(each + ": ");
      try (QueryMemory memory = new MemoryPool(POOL_BYTES).open()) {
        tables.limits = Limits.within(timeout).withMaxBytes(SCAN_BYTES).chargedTo(memory);
        tables.select(each.sql());
        System.out.println("answered");
      } catch (VarveException refusal) {
        if (refusal.code() == ErrorCode.INTERNAL) {
          throw refusal;
        }
        System.out.println(refusal.code());
      }
    }

    private static SmallTables tables() {
      String columns =
          "id long, x double, flag boolean, s string, tags string[], ids long[], doc json";
      String tags = "[" + joined(10_000, ",", i -> "\"" + "t".repeat(90) + i + "\"") + "]";
      String ids = "[" + joined(10_000, ",", i -> "" + (Long.MAX_VALUE - i)) + "]";
      return new SmallTables()
          .with(
              "large_row",
              columns + ", huge string",
              String.join(
                  " ",
                  "65536 1e308 1",
                  "[a]".repeat(20_000),
                  tags,
                  ids,
                  tags,
                  "[a]".repeat(1_300_000)))
          .with(
              "many",
              columns,
              joined(
                  20_000,
                  "; ",
                  i -> ("# #.5 " + i % 2 + " # [\"#\"] [#] [#]").replace("#", "" + i)));
    }
  }
}
