package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.Task;
import io.varve.writer.source.Sighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Sightings that are asked for, beside a task's reads. */
class PartitionReaderTest {
  private final WriterRig rig = new WriterRig(2).withStream();
  private final List<Sighting> seen = new ArrayList<>();
  private final PartitionReader reader = newReader();

  @Test
  void oneThatIsAskedForBeforeTheTopicIsKnownComesWithoutAnyRead() {
    rig.produce(1, 0, 3);
    reader.sight(() -> true, seen::add);
    reader.announceTopic(() -> {});
    rig.loop.run(500);

    assertThat(seen).singleElement().extracting(Sighting::ends).isEqualTo(Map.of(0, 0L, 1, 3L));
  }

  @Test
  void itCoversWhatTheReadBeforeItGives() {
    List<Long> read = new ArrayList<>();
    reader.announceTopic(() -> {
      reader.read(records -> read.add(records.next().get(0).offset()));
      reader.sight(() -> true, seen::add);
      rig.loop.schedule(Duration.ofMillis(50), () -> rig.produce(0, 0, 4));
    });
    rig.loop.run(500);

    assertThat(read).containsExactly(4L);
    assertThat(seen).singleElement().extracting(Sighting::ends).isEqualTo(Map.of(0, 4L, 1, 0L));
  }

  @Test
  void noneComesWhileAPartitionIsStopped() {
    reader.announceTopic(() -> {
      rig.produce(0, 0, 4);
      rig.topic.expire(0, 2);
      reader.read(_ -> reader.sight(() -> true, seen::add));
    });
    rig.loop.run(2_000);

    assertThat(reader.canRead(0)).isFalse();
    assertThat(seen).isEmpty();
  }

  private PartitionReader newReader() {
    rig.loop.run(500);
    rig.tasks.values().forEach(StreamTask::stop);
    Task task = rig.table().tasks().getFirst();
    return new PartitionReader(
        new TaskChannel(task, rig.loop, rig.meta),
        rig.topic,
        new SuspectRecords(rig.suspects, rig.table().id(), task.stream()),
        _ -> {});
  }
}
