package io.varve.cluster.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.segment.SampleRows;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StreamProblemsTest {
  @Test
  void aStreamThatOwesRowsOfATopicThatItHasLeftCannotCatchUp() {
    var spec = new StreamSpec("new", Map.of(), "json", 1, StreamSpec.StartAt.EARLIEST);
    var stream = new StreamView("s", spec, StreamView.State.RUNNING, "id", 1, null);
    var reader = new Task(1, "s", 7, List.of(0), false, null);
    var standIn = new Task(2, "s", 0, List.of(), true, "It owes rows.", null, true, 0, null, false);
    var table =
        new TableView(
            1,
            "t",
            SampleRows.schema(List.of()),
            List.of(),
            List.of(stream),
            List.of(reader),
            List.of(),
            List.of());

    assertThat(StreamProblems.whyStuck(table, stream)).isNull();
    assertThat(StreamProblems.whyStuck(table.withTasks(List.of(reader, standIn)), stream))
        .isEqualTo("It owes rows.");
  }
}
