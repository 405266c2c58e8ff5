package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.MemoryPool;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.store.HeapCopies;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.Images;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdHocImagesTest {
  private static final ShardRange ALL = ShardRange.whole(Slots.ALL);
  private static final ShardRange SOME = ShardRange.whole(0xFF);

  private ImageFinder finder;
  private byte[] view;

  /** It has room for the image of one view, and for eight to wait. */
  private MemoryPool pool;

  private AdHocImages images;

  @BeforeEach
  void setUp(@TempDir Path scratch) {
    Rig rig = new Rig(scratch);
    rig.append(1, IntStream.range(0, 2_000).toArray());
    view =
        Mappers.BINARY.writeValueAsBytes(
            new ScanRequest.View(rig.timeline().requireTable(Rig.TABLE), List.of()));
    var cache = new SegmentCache(new HeapCopies(rig.objects), Runnable::run, rig.loop, 1 << 20);
    finder = new ImageFinder(rig.loop, new Images(rig.loop), cache);
    pool = new MemoryPool(32L * view.length);
    images = new AdHocImages(pool, Runnable::run, finder::adHoc);
  }

  @Test
  void scansOfOneViewShareAnImageAndOthersWaitForItsMemory() {
    AdHocImages.Use first = images.open(view, ALL);
    AdHocImages.Use alike = images.open(view.clone(), ALL);
    AdHocImages.Use other = images.open(view, SOME);

    assertThat(first.image().resultNow()).isSameAs(alike.image().resultNow());
    assertThat(pool.usedBytes()).isGreaterThan(8L * view.length);
    first.close();
    assertThat(other.image()).isNotDone();
    alike.close();
    assertThat(other.image().resultNow().slots()).isEqualTo(SOME.slots());
    other.close();
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void viewsThatWaitLeaveRoomForTheirImage() {
    var waiting = IntStream.range(0, 8).mapToObj(_ -> images.open(view, ALL)).toList();

    assertThatThrownBy(() -> images.open(view, ALL))
        .matches(failure -> VarveException.of(failure).code() == ErrorCode.OVERLOADED);
    assertThat(waiting.getFirst().image()).isCompleted();
    waiting.forEach(AdHocImages.Use::close);
    assertThat(pool.usedBytes()).isZero();
  }

  @Test
  void aViewThatCouldNeverFitIsRefusedByTheLimitsName() {
    var cramped = new AdHocImages(new MemoryPool(view.length), Runnable::run, finder::adHoc);

    assertThatThrownBy(() -> cramped.open(view, ALL)).hasMessageContaining("query.memoryBytes");
  }
}
