package io.varve.bench.scan;

import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient;
import io.varve.schema.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The hits on a running cluster, asked through its SQL API. */
record HitsCluster(VarveClient client) {
  private static final int BATCH_ROWS = 50_000;

  /** Creates and fills the table, unless it exists. */
  void load(HitsData data, long rows) throws IOException, SQLException {
    if (client.send("GET", "/v1/tables/hits", "").ok()) {
      return;
    }
    List<Column> all = data.schema.columns();
    List<Map<String, String>> columns =
        all.subList(1, all.size()).stream()
            .map(each ->
                Map.of("name", each.name(), "type", each.type().name().toLowerCase(Locale.ROOT)))
            .toList();
    client.putTable(
        "hits",
        Mappers.JSON.writeValueAsString(
            Map.of(
                "time",
                Map.of("field", "ts", "format", "millis"),
                "columns",
                columns,
                "segmentGranularity",
                "day",
                "clusterBy",
                data.schema.clusterBy())));
    Path file = Files.createTempFile("hits", ".ndjson");
    try (Statement sql = data.duckDb.createStatement()) {
      for (long from = 0; from < rows; from += BATCH_ROWS) {
        sql.execute(
            """
            COPY (SELECT epoch_ms(__time) AS ts, * EXCLUDE (__time) REPLACE (epoch_ms(EventDate) AS EventDate)
            FROM hits WHERE rowid >= %d AND rowid < %d) TO '%s' (FORMAT json)
            """
                .formatted(from, from + BATCH_ROWS, file));
        client.append("hits", Files.readString(file));
      }
    } finally {
      Files.delete(file);
    }
  }

  /** The cells as {@link HitsBench} compares them. */
  List<List<String>> ask(String sql) {
    Map<String, ?> request =
        Map.of("query", sql, "resultFormat", "array", "header", true, "sqlTypesHeader", true);
    JsonNode rows =
        client.send("POST", "/v1/sql", Mappers.JSON.writeValueAsString(request)).orThrow().json();
    List<String> types = rows.get(1).valueStream().map(JsonNode::asString).toList();
    return rows.valueStream()
        .skip(2)
        .map(row ->
            IntStream.range(0, row.size()).mapToObj(i -> cell(row.get(i), types.get(i))).toList())
        .toList();
  }

  private static String cell(JsonNode value, String type) {
    return switch (type) {
      case "TIMESTAMP" -> Long.toString(Instant.parse(value.asString()).toEpochMilli());
      case "DOUBLE" -> HitsBench.rounded(value.asDouble());
      default -> value.asString();
    };
  }
}
