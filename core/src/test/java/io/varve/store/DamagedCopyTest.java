package io.varve.store;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.MemoryObjectStore;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.column.RowBatch;
import io.varve.store.admission.Flow;
import io.varve.store.admission.ScanGate;
import io.varve.store.admission.Ticket;
import io.varve.store.cache.DiskCopies;
import io.varve.store.scheduler.IoThread;
import io.varve.store.scheduler.RunQueue;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cached file goes bad while its segment is open, and no scrub has come by. */
final class DamagedCopyTest {
  enum Damage {
    OVERWRITTEN,
    CUT_SHORT,
    DELETED
  }

  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final Path folder;
  private final byte[] intact;
  private final FileRef file;
  private final DiskCopies copies;
  private final Segment segment;
  private final List<String> rows;

  DamagedCopyTest(@TempDir Path folder) {
    this.folder = folder;
    RowBatch batch = SampleRows.random(new Random(1), 20_000, 0);
    EncodedSegment encoded = SegmentWriter.write(SampleRows.schema(List.of("key")), batch);
    intact = encoded.bytes();
    rows = SampleRows.bag(batch);
    file = new FileRef("data/1-1", 0, intact.length);
    objects.put(file.key(), intact);
    copies = new DiskCopies(objects, folder, new PagePool(Long.MAX_VALUE), Long.MAX_VALUE);
    segment = copies.open(new StoredSegment(file, encoded.summary()));
  }

  @ParameterizedTest
  @EnumSource
  void theSameSegmentStillReadsRightAndItsFileIsMended(Damage damage) throws IOException {
    inflict(damage);

    assertThat(readsRight()).isTrue();
    assertThat(cachedFiles())
        .singleElement()
        .satisfies(path -> assertThat(Files.readAllBytes(path)).startsWith(intact));
  }

  @ParameterizedTest
  @EnumSource
  void withNoGoodCopyToBeHadTheReadFails(Damage damage) throws IOException {
    inflict(damage);
    objects.put(file.key(), new byte[intact.length]);

    assertThatThrownBy(segment::toBatch)
        .isInstanceOfSatisfying(
            VarveException.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DAMAGED))
        .hasMessageContaining("1-1");

    objects.put(file.key(), intact);
    assertThat(readsRight()).isTrue();
  }

  @Test
  void aRemovedCopyIsMendedForItsLastReadersAndLeavesNoFile() throws IOException {
    inflict(Damage.OVERWRITTEN);
    copies.remove(file);

    assertThat(readsRight()).isTrue();
    assertThat(cachedFiles()).isEmpty();
  }

  @Test
  void theLastReadersOfARemovedCopyTakeNothingDamagedFromObjectStorage() {
    copies.remove(file);
    byte[] damaged = intact.clone();
    damaged[intact.length / 3] ^= 1;
    objects.put(file.key(), damaged);

    assertThatThrownBy(segment::toBatch).hasMessageContaining("fails its checksum");
  }

  @Test
  void aThreadThatOthersWaitForDoesNotWaitForObjectStorage() throws IOException {
    inflict(Damage.OVERWRITTEN);

    RunQueue queue = new RunQueue(Clock.SYSTEM, Thread.ofPlatform()::start, 1, 1);
    Ticket ticket =
        new ScanGate(Clock.SYSTEM, queue).issue(1, new Flow("", 1, 1, 1), false, 0, _ -> {});
    Supplier<CompletableFuture<Thread>> scan =
        () ->
            CompletableFuture.supplyAsync(
                () -> readsRight() ? Thread.currentThread() : null, Runnable::run);

    assertThat(new IoThread(Clock.SYSTEM, null).tryStart(1, ticket, scan)).isNull();
    assertThat(ticket.start(scan).join()).isNotNull().isNotSameAs(Thread.currentThread());
  }

  private boolean readsRight() {
    return SampleRows.bag(segment.toBatch()).equals(rows);
  }

  private void inflict(Damage damage) throws IOException {
    Path path = cachedFiles().getFirst();
    int at = intact.length / 3;
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      switch (damage) {
        case OVERWRITTEN -> channel.write(ByteBuffer.wrap(new byte[] {(byte) ~intact[at]}), at);
        case CUT_SHORT -> channel.truncate(at);
        case DELETED -> Files.delete(path);
      }
    }
  }

  private List<Path> cachedFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
