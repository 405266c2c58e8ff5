package io.varve.writer.stream;

import static io.varve.writer.stream.WriterRig.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Suspects;
import io.varve.cluster.api.RejectedRecord;
import io.varve.known.KnownBug;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SuspectRecordsTest {
  private final WriterRig rig = new WriterRig(1).withStream();

  @Test
  void aBlamedRecordIsKeptAsRejectedAndTheOthersAreRead() {
    blame(3);
    rig.produce(0, 0, 10);
    rig.loop.run(3_000);

    assertThat(rig.committed()).hasSize(9);
    assertThat(
            RejectedRecord.load(rig.objects, rig.progress().rejectedFiles().getFirst()).records())
        .singleElement()
        .satisfies(record -> {
          assertThat(record.offset()).isEqualTo(3);
          assertThat(record.value()).isNotEmpty();
          assertThat(record.toString()).contains("writer-9 ran out of memory");
        });
  }

  @Test
  void anHeirDoesNotRejectOneThatWasShown() {
    rig.loop.run(1_000);
    rig.produce(0, 0, 10);
    rig.loop.run(300);
    assertThat(rig.visible()).hasSize(10);
    blame(3);
    rig.restartWriter();
    rig.loop.run(5_000);
    assertThat(rig.table().lacksLiveRows()).as("partial").isTrue();

    rig.loop.run(10_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void norWaitForOneThatItsPredecessorRejected() {
    rig.loop.run(1_000);
    blame(3);
    rig.produce(0, 0, 10);
    rig.loop.run(300);
    rig.restartWriter();
    rig.loop.run(5_000);

    assertThat(rig.committed()).hasSize(9);
  }

  @Test
  @KnownBug(id = "N1480", failsWith = "suspects while it committed")
  void aCommitCanBeBlamedForItsWritersDeath() {
    List<Suspects.Suspect> seen = new ArrayList<>();
    Runnable usual = rig.meta.afterEach;
    rig.meta.afterEach =
        () -> {
          seen.addAll(rig.suspects.sample());
          usual.run();
        };
    rig.produce(0, 0, 10);
    rig.loop.run(3_000);

    assertThat(rig.committed()).hasSize(10);
    assertThat(seen).as("suspects while it committed").isNotEmpty();
  }

  private void blame(long offset) {
    var records = new SuspectRecords(rig.suspects, rig.table().id(), STREAM);
    String name = records.nameOf(new SourceRecord(0, offset, 0, new byte[0], 0));
    rig.suspects.blame(List.of(name), "writer-9", Duration.ofSeconds(10));
  }
}
