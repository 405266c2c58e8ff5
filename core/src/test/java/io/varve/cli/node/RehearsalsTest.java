package io.varve.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RehearsalsTest {
  private final Catalog catalog = new Catalog();

  @Test
  void aWriterRehearsesUnlessAStreamWaitsForIt() {
    var time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var schema =
        new TableSchema(time, List.of(Column.TIME), Granularity.HOUR, List.of(), List.of(), null);
    var stream =
        new StreamSpec(
            "topic", Map.of("bootstrap.servers", "b:1"), "json", 1, StreamSpec.StartAt.EARLIEST);

    assertThat(rowsWaitAfter(new Command.PutTable(1, "t", schema))).isFalse();
    assertThat(rowsWaitAfter(new Command.PutStream(2, "t", "s", stream))).isTrue();
    assertThat(rowsWaitAfter(new Command.OpenSession(3, "w", Node.WRITER, "", ""))).isFalse();
  }

  private boolean rowsWaitAfter(Command command) {
    return Rehearsals.rowsWait(catalog.apply(1, List.of(command)).timeline().outline());
  }
}
