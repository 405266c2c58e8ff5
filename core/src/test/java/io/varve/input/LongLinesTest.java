package io.varve.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How long a stored row's line may be follows the memory of whoever reads it. */
final class LongLinesTest {
  private record Limited(long limit) implements RowFile.Memory {
    @Override
    public VarveException refusal() {
      return VarveException.badInput("too large");
    }
  }

  @TempDir Path dir;

  @Test
  void aCommandReadsTheLongestRow() throws IOException {
    assertThat(lengthsRead(8_000_000, 400 << 20)).containsExactly(8_000_000, 1);
  }

  @Test
  @KnownBug(id = "N1605", failsWith = "longer than the limit")
  void aWorkerReadsARowThatJsonMakesFarLonger() throws IOException {
    assertThat(lengthsRead(3_000_000, 128 << 20)).containsExactly(3_000_000, 1);
  }

  private List<Integer> lengthsRead(int characters, long memory) throws IOException {
    var table =
        new TableSchema(
            Inputs.SCHEMA.time(),
            List.of(Column.TIME, new Column("text", ColumnType.STRING)),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);
    String line = "{\"ts\":5,\"text\":\"%s\",\"__varve_export\":true}\n";
    Path path =
        Files.writeString(
            dir.resolve("a.ndjson"),
            line.formatted("\\u0001".repeat(characters)) + line.formatted("a"));
    List<Integer> lengths = new ArrayList<>();
    try (LocalFile file = LocalFile.open(path)) {
      RowFile.slice(
          new RowFile.Part(file, Partitions.NONE),
          table,
          Provenance.UNSAID,
          TimeWindow.ANY,
          new Limited(memory),
          (slice, _) -> lengths.add(String.valueOf(slice.get().batch().value(1, 0)).length()));
    }
    return lengths;
  }
}
