package io.varve.worker.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.objects.ObjectStores;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An hour of several pieces' size, in appends that each hold every slot, and small disks. */
class BulkLoadTest {
  private static final int BATCHES = 80;
  private static final int BATCH_ROWS = 500;
  private static final String HOUR =
      "__time >= TIMESTAMP '1970-01-01 00:00:00' AND __time < TIMESTAMP '1970-01-01 01:00:00'";

  @TempDir Path scratch;
  private Rig rig;

  @BeforeEach
  void setUp() {
    rig = new Rig(scratch);
  }

  private void load() {
    for (int batch = 0; batch < BATCHES; batch++) {
      rig.append(BATCH_ROWS, 0);
    }
  }

  private List<Rig.Worker> startWorkers(int count) {
    return Stream.generate(rig::startWorker).limit(count).toList();
  }

  private void assertSucceeds(long job) {
    Job finished = rig.await(job);
    assertThat(finished.state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(finished.attempts()).isOne();
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  private void assertComesToRest() {
    rig.loop.run(600_000);
    int merges = rig.logged(Command.Merge.class).size();
    rig.loop.run(600_000);
    assertThat(rig.logged(Command.Merge.class)).hasSize(merges);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
    assertThat(rig.scratchFiles()).isEmpty();
  }

  @Test
  void aCompactionOfUnmergedAppendsIsSharedAndReadsEachOnce() {
    load();
    long stored = rig.storedBytes();
    startWorkers(3);
    assertSucceeds(rig.submit(Rig.hours(0, 1), null));
    assertThat(rig.sharedPieces).hasSizeGreaterThan(1);
    assertThat(rig.bytesRead).isEqualTo(stored);
    assertComesToRest();
    assertThat(rig.entries()).hasSizeLessThan(80);
  }

  @Test
  void jobsAndMergesKeepToHalfOfADiskSmallerThanTheirInput() {
    load();
    rig.diskBytes = rig.storedBytes() * 9 / 10;
    startWorkers(3);
    assertSucceeds(rig.submit(Rig.hours(0, 1), null));
    assertComesToRest();
    assertSucceeds(
        rig.submit(
            Rig.hours(0, 1),
            "REPLACE INTO t OVERWRITE WHERE " + HOUR + " SELECT * FROM t WHERE " + HOUR));
    assertThat(rig.mostScratchBytes).isPositive().isLessThan(rig.diskBytes / 2);
  }

  @Test
  void aTableWithoutAKeyIsCutToo() {
    rig.define(SampleRows.schema(List.of()));
    load();
    rig.diskBytes = rig.storedBytes() * 9 / 10;
    startWorkers(2);
    assertSucceeds(rig.submit(Rig.hours(0, 1), null));
    assertThat(rig.sharedPieces).isNotEmpty();
    assertThat(rig.mostScratchBytes).isLessThan(rig.diskBytes / 2);
    assertComesToRest();
  }

  @Test
  void aNewKeyIsTakenUpOnASmallDisk() {
    load();
    rig.startWorker();
    assertComesToRest();
    rig.diskBytes = rig.storedBytes();
    rig.mostScratchBytes = 0;
    TableSchema rekeyed = SampleRows.schema(List.of("text"));
    rig.define(rekeyed);
    assertComesToRest();
    assertThat(rig.entries())
        .allMatch(entry -> entry.stored().summary().keyColumn() == rekeyed.keyColumn());
    assertThat(rig.mostScratchBytes).isLessThan(rig.diskBytes / 2);
  }

  @Test
  void appendsThatEveryOutputReadsAreHeldNoMoreThanThePagesAllow() {
    load();
    rig.pageBytes = rig.storedBytes() / 8;
    rig.startWorker();
    assertSucceeds(rig.submit(Rig.hours(0, 1), null));
    assertThat(rig.mostScratchBytes).isLessThanOrEqualTo(rig.pageBytes / 2);
  }

  @Test
  void onlyASegmentLargerThanTheFreeDiskFailsAJobAndTheErrorSaysSo() {
    rig.append(20_000, 0);
    rig.diskBytes = rig.storedBytes() - 1;
    rig.startWorker();
    Job failed = rig.await(rig.submit(Rig.hours(0, 1), null));
    assertThat(failed.state()).isEqualTo(Job.State.FAILED);
    assertThat(failed.error())
        .contains(scratch.toString(), "%,d are free".formatted(rig.diskBytes));

    rig.diskBytes++;
    assertSucceeds(rig.submit(Rig.hours(0, 1), null));
  }

  @Test
  void aDirectorysObjectsAreReadInPlaceAndStillChecked(@TempDir Path objects) {
    rig.folder = Optional.of(ObjectStores.open(objects.toString()));
    rig.diskBytes = 0;
    rig.append(20_000, 0);
    load();
    rig.startWorker();
    assertSucceeds(rig.submit(Rig.hours(0, 1), null));
    assertThat(rig.mostScratchBytes).isZero();

    rig.append(20_000, 1);
    String key = rig.bucket(1).committed().getFirst().stored().file().key();
    byte[] bytes = rig.objects.get(key);
    bytes[bytes.length / 2] ^= 1;
    for (byte[] damaged : List.of(bytes, Arrays.copyOf(bytes, 100))) {
      rig.objects.put(key, damaged);
      Job failed = rig.await(rig.submit(Rig.hours(1, 2), null));
      assertThat(failed.error()).contains(key, "unreadable");
      assertThat(failed.attempts()).isOne();
    }
  }

  @Test
  void largeBatchesOfOneWriterAreMergedByAllWorkers() {
    List<Rig.Worker> workers = startWorkers(3);
    for (int batch = 0; batch < BATCHES; batch++) {
      rig.append(Rig.OUTPUT_ROWS / 10, 0);
    }
    rig.loop.run(900);
    assertThat(rig.entries()).noneMatch(Entry::fresh);
    assertThat(workers)
        .allMatch(worker -> worker.context.metrics().rowsWritten().count() > Rig.OUTPUT_ROWS);
  }

  @Test
  void aMergeStopsWhenAReplaceFreezesItsInputs() {
    load();
    rig.heavyStep = Duration.ofSeconds(1);
    Rig.Worker worker = rig.startWorker();
    rig.loop.run(4_000);
    double before = worker.context.metrics().rowsWritten().count();
    int merges = rig.logged(Command.Merge.class).size();
    rig.done(new Command.LockReplace(1, Rig.TABLE, Rig.hours(0, 1), null, Duration.ofHours(1)));
    rig.loop.run(50_000);
    assertThat(worker.context.metrics().mergesRefused().count()).isOne();
    assertThat(rig.logged(Command.Merge.class)).hasSize(merges);
    assertThat(worker.context.metrics().rowsWritten().count() - before)
        .isLessThan(BATCHES * BATCH_ROWS / 4.0);
  }
}
