package io.varve.query.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Functions;
import io.varve.query.function.Overload;
import io.varve.query.plan.Aggregate;
import io.varve.schema.ColumnType;
import io.varve.schema.Nested;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Calls functions and aggregates many times over, on large values, in a JVM whose heap is a few
 * times the query's limit, so that uncounted memory would show. Each must be answered or refused.
 */
class RegistrySweepTest {
  private static final int SCAN_BYTES = 16 << 20;
  private static final int POOL_BYTES = 96 << 20;
  private static final String HEAP = "-Xmx192m";
  private static final int SAMPLE = 15;
  private static final String SEED = "1";

  /** SQL for the functions on text that it cannot call by name. */
  private static final Map<String, String> SYNTAX =
      Map.of(
          "$NESTED_OF", "PARSE_JSON(s)",
          "$NESTED_OR_NULL", "TRY_PARSE_JSON(s)",
          "$JSON_VALUE", "JSON_VALUE(doc, '$[#]')",
          "$JSON_QUERY", "JSON_QUERY(doc, '$')",
          "$ARRAY", "ARRAY[s, '#']",
          "$ARRAY_LENGTH", "ARRAY_LENGTH(tags)",
          "$ELEMENT", "ARRAY_OFFSET(tags, 9999 - #)",
          "$HAS_ALL", "ARRAY_CONTAINS(tags, tags)",
          "$HAS_ANY", "ARRAY_OVERLAP(ids, ids)",
          "$FORMAT", "STRING_FORMAT('%9999s#', s)");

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

  @Test
  void aSampleOfAllCases() throws IOException, InterruptedException {
    assertThat(sweep(SEED).lines().filter(line -> line.startsWith("Case"))).hasSize(SAMPLE);
  }

  @Test
  void everyFunctionOnTextHasACase() {
    assertThat(Functions.names())
        .filteredOn(name -> name.startsWith("$") && Functions.worksOnText(name))
        .containsExactlyInAnyOrderElementsOf(SYNTAX.keySet());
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

  private static List<Case> allCases() {
    TreeSet<String> functions = new TreeSet<>(SYNTAX.values());
    functions.add("s LIKE s");
    for (String name : Functions.names()) {
      if (!name.startsWith("$")) {
        Functions.overloads(name).forEach(overload -> functions.add(callOf(overload)));
      }
    }
    TreeSet<String> aggregates = new TreeSet<>();
    Stream.concat(
            Stream.of(ColumnType.values()).map(RegistrySweepTest::columnOf),
            Stream.of(Nested.values()).map(RegistrySweepTest::columnOf))
        .forEach(column -> {
          functions.add("CAST(" + column + " AS VARCHAR) || '#'");
          for (Aggregate.Kind kind : Aggregate.Kind.values()) {
            aggregates.add(callOf(kind).replace("?", column) + " FILTER (WHERE id <> # + 1)");
          }
        });
    List<Case> cases = new ArrayList<>();
    for (String call : functions) {
      cases.add(new Case(call, 800, "large_row"));
      cases.add(new Case(call, 800, "many"));
    }
    for (String call : aggregates) {
      for (String from :
          call.contains("sketch")
              ? List.of(
                  "many CROSS JOIN (SELECT DS_THETA(id, 1048576) AS sketch FROM many) t GROUP BY id")
              : List.of("large_row", "many", "many GROUP BY id")) {
        cases.add(new Case(call, 1, from));
        cases.add(new Case(call, 600, from));
      }
    }
    return cases;
  }

  private static String callOf(Overload overload) {
    return overload.name()
        + "("
        + joined(overload.required(), ", ", i -> columnOf(overload.parameter(i)))
        + ")";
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

  private static String joined(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
  }

  /** Runs the one case that it is given, or a seed's sample, or without arguments all cases. */
  static final class Sweep {
    private Sweep() {}

    public static void main(String[] args) {
      List<Case> cases = allCases();
      if (args.length == 1) {
        Collections.shuffle(cases, new Random(Long.parseLong(args[0])));
        cases = cases.subList(0, SAMPLE);
      } else if (args.length > 1) {
        cases = List.of(new Case(args[0], Integer.parseInt(args[1]), args[2]));
      }
      SmallTables tables = tables();
      Duration timeout = Duration.ofSeconds(cases.size() == 1 ? 100 : 2);
      for (Case each : cases) {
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
        tables.forgetScans();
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
