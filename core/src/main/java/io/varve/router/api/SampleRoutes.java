package io.varve.router.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.Provenance;
import io.varve.input.SampleFields;
import io.varve.input.TimeWindow;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.TableSchema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells the console what a sample's fields are, and what rows a definition would make of it. */
final class SampleRoutes {
  private static final int MAX_SAMPLE_CHARS = 512 << 10;
  private static final int ROWS_SHOWN = 20;

  /** {@code type} is the sample's content type. */
  record Sample(
      @Nullable String text, @Nullable String type, @Nullable TableDefinition definition) {
    String checkedText() {
      if (text == null || text.length() > MAX_SAMPLE_CHARS) {
        throw VarveException.badInput("'text' must have up to " + MAX_SAMPLE_CHARS + " characters");
      }
      return text;
    }

    InputFormat format() {
      return InputFormat.ofContentType(type);
    }
  }

  private record Preview(List<String> columns, List<List<@Nullable String>> rows, long count) {}

  private SampleRoutes() {}

  /** However many consoles are open, they take one thread from queries. */
  static void install(HttpRoutes routes) {
    Executor oneAtATime =
        Executors.newSingleThreadExecutor(Thread.ofVirtual().name("samples").factory());
    Map.<String, Function<HttpRequest, Object>>of(
            "fields",
            request ->
                SampleFields.of(
                    request.body(), InputFormat.ofContentType(request.header("content-type"))),
            "preview",
            request -> preview(request.json(Sample.class)))
        .forEach((name, answer) ->
            routes.add(
                "POST",
                "/console/" + name,
                Access.ADMIN,
                request ->
                    CompletableFuture.supplyAsync(
                        () -> HttpResponse.json(answer.apply(request)), oneAtATime)));
  }

  /** The rows come from the reader that an append uses, and are let go a few thousand at a time. */
  private static Preview preview(Sample sample) {
    if (sample.definition == null) {
      throw VarveException.badInput("'definition' is required");
    }
    TableSchema schema = sample.definition.toSchema();
    List<Column> shown = schema.listedColumns();
    List<List<@Nullable String>> rows = new ArrayList<>();
    LongAdder count = new LongAdder();
    var _ =
        BatchReader.stream(
            sample.checkedText().getBytes(UTF_8),
            sample.format(),
            schema,
            Provenance.UNSAID,
            TimeWindow.ANY,
            piece -> {
              count.add(piece.rows());
              IntStream.range(0, Math.min(piece.rows(), ROWS_SHOWN - rows.size()))
                  .forEach(row ->
                      rows.add(
                          shown.stream()
                              .map(column ->
                                  spelled(piece.value(schema.indexOf(column.name()), row), column))
                              .toList()));
            });
    return new Preview(shown.stream().map(Column::name).toList(), rows, count.sum());
  }

  private static @Nullable String spelled(@Nullable Object value, Column column) {
    Decimal decimal = column.decimal();
    return switch (value) {
      case null -> null;
      case Long units when decimal != null -> decimal.valueOf(units).toPlainString();
      case Long millis when column.type() == ColumnType.TIMESTAMP ->
          Instant.ofEpochMilli(millis).toString();
      default -> value.toString();
    };
  }
}
