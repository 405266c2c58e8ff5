package io.varve.input;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;

/** Files whose small pages spell much text take turns in a command's heap. */
final class ParquetMemoryTest {
  @Test
  void aFileWaitsWhileAnotherHoldsFarMoreThanItsFooterShowed() throws Exception {
    Path file = Path.of(requireNonNull(getClass().getResource("prefixes-v2.parquet")).toURI());
    var table =
        new TableSchema(
            Inputs.SCHEMA.time(),
            List.of(Column.TIME, new Column("dense", ColumnType.STRING)),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);
    var held = new LongAccumulator(Math::max, 0);

    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> reading;
      try (var other = new ParquetMemory(_ -> {})) {
        other.reserve(Runtime.getRuntime().maxMemory() / 3 - (2 << 20));
        other.hold(Runtime.getRuntime().maxMemory() / 2);
        reading =
            thread.submit(() ->
                RowFile.slice(
                    file,
                    Partitions.NONE,
                    table,
                    Provenance.UNSAID,
                    TimeWindow.ANY,
                    2,
                    held::accumulate,
                    (_, _) -> {}));
        assertThatThrownBy(() -> reading.get(500, MILLISECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      reading.get(1, MINUTES);
    }
    assertThat(held.get()).isGreaterThan(29_000_000);
  }
}
