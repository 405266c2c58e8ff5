package io.varve.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Files of real writers give the rows that pyarrow reads from them. {@code writers.py} wrote those
 * beside each file. To compare a folder of its new files, name it in {@code -Dparquet.folder}.
 */
final class ParquetWritersTest {
  private static final String TWIN = ".ndjson.gz";

  static List<Path> twins() throws Exception {
    String folder = System.getProperty("parquet.folder");
    try (Stream<Path> files =
        Files.list(
            folder != null
                ? Path.of(folder)
                : Path.of(requireNonNull(Inputs.class.getResource("writers")).toURI()))) {
      return files.filter(file -> file.toString().endsWith(TWIN)).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("twins")
  void aFileGivesWhatAnotherReaderFindsInIt(Path twin) throws IOException {
    TableSchema table = tableOf(twin);
    Path file = Path.of(twin.toString().replace(TWIN, ".parquet"));

    List<List<Object>> read = Inputs.cells(Inputs.file(file, table));

    List<List<Object>> expected = Inputs.cells(Inputs.file(twin, table));
    assertThat(read.size()).as("the rows of %s", file).isEqualTo(expected.size());
    for (int row = 0; row < read.size(); row++) {
      assertThat(read.get(row)).as("row %d of %s", row, file).isEqualTo(expected.get(row));
    }
  }

  /** {@code range-index.py} wrote the file. */
  @Test
  @KnownBug(id = "N4447", failsWith = "null, null, null")
  void anIndexThatPandasKeepsOnlyInItsMetadataIsRead() throws Exception {
    Path file = Path.of(requireNonNull(Inputs.class.getResource("range-index.parquet")).toURI());

    assertThat(Inputs.cells(Inputs.file(file, Inputs.SCHEMA)))
        .extracting(row -> row.get(Inputs.SCHEMA.indexOf("user_id")))
        .containsExactly(7L, 8L, 9L);
  }

  private static TableSchema tableOf(Path twin) throws IOException {
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    try (var lines =
        new BufferedReader(
            new InputStreamReader(
                Gzip.unzip(Files.newInputStream(twin)), StandardCharsets.UTF_8))) {
      JsonMapper.shared().readTree(lines.readLine()).propertyNames().stream()
          .filter(name -> !name.equals("ts"))
          .map(ParquetWritersTest::columnOf)
          .forEach(columns::add);
    }
    return new TableSchema(
        Inputs.SCHEMA.time(), columns, Granularity.HOUR, List.of(), List.of(), null);
  }

  private static Column columnOf(String name) {
    return switch (name.charAt(0)) {
      case 'l' -> new Column(name, ColumnType.LONG);
      case 'd' -> new Column(name, ColumnType.DOUBLE);
      case 'b' -> new Column(name, ColumnType.BOOLEAN);
      case 't' -> new Column(name, ColumnType.TIMESTAMP);
      case 'j' -> Column.of(name, Nested.JSON);
      default -> new Column(name, ColumnType.STRING);
    };
  }
}
