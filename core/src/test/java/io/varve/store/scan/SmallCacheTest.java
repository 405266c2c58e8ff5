package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.MemoryObjectStore;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.segment.bytes.PagePool;
import io.varve.store.StoreRig;
import io.varve.store.cache.DiskCopies;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store whose cache holds about a fifth of its table (C22). */
@Timeout(300)
final class SmallCacheTest {
  private static final long HOUR = Granularity.HOUR.millis();
  private static final int HOURS = 120;
  private static final int ROWS = 5_000;
  private static final long CACHE_BYTES = 4 << 20;
  private static final String ALL_HOURS = "SELECT key, count(*), max(amount) FROM t GROUP BY key";

  private final Path folder;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger downloads = new AtomicInteger();
  private final AtomicLong mostOnDisk = new AtomicLong();
  private volatile boolean outage;
  private volatile boolean watchesDisk;
  private final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public synchronized byte[] get(String key, long offset, int length) {
          if (outage) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "Object storage is down");
          }
          downloads.incrementAndGet();
          if (watchesDisk) {
            mostOnDisk.accumulateAndGet(bytesOnDisk(folder), Math::max);
          }
          return super.get(key, offset, length);
        }
      };

  SmallCacheTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @AfterEach
  void stop() {
    threads.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 24})
  void queriesOverMoreThanItHoldsAnswerWithinItsDisk(long resultBytes) {
    watchesDisk = true;
    StoreRig store = start(resultBytes);
    List<String> queries =
        List.of(
            ALL_HOURS,
            "SELECT text, amount, count(*) FROM t GROUP BY text, amount",
            "SELECT count(DISTINCT amount) FROM t",
            "SELECT amount FROM t ORDER BY amount DESC LIMIT 20",
            since(HOURS / 3));

    // The later rounds meet the results that the earlier recorded.
    for (int round = 0; round < 3; round++) {
      List<CompletableFuture<StoreRig.Answer>> answers = new ArrayList<>();
      for (String sql : queries) {
        answers.add(CompletableFuture.supplyAsync(() -> store.ask(sql, Slots.ALL, true), threads));
      }
      for (int i = 0; i < queries.size(); i++) {
        assertThat(answers.get(i).join()).isEqualTo(store.truth(queries.get(i), Slots.ALL));
        assertThat(answers.get(i).join().error()).isNull();
      }
    }

    assertThat(mostOnDisk.get()).isBetween(CACHE_BYTES / 2, CACHE_BYTES * 11 / 10);
  }

  @Test
  void aLongScanLeavesTheFilesThatAreInUse() {
    StoreRig store = start(0);
    String recent = since(HOURS - 10);
    for (int round = 0; round < 10; round++) {
      store.ask(recent, Slots.ALL, false);
      downloads.set(0);
      store.ask(ALL_HOURS, Slots.ALL, false);
      assertThat(downloads.getAndSet(0)).isGreaterThan(HOURS / 2);

      assertThat(store.ask(recent, Slots.ALL, false)).isEqualTo(store.truth(recent, Slots.ALL));
      assertThat(downloads).hasValue(0);
    }
  }

  @Test
  void oldFilesThatComeIntoUseStay() {
    StoreRig store = start(0);
    String old = "SELECT count(*) FROM t WHERE __time < " + timestamp(12);
    for (int round = 0; round < 4; round++) {
      downloads.set(0);
      assertThat(store.ask(old, Slots.ALL, false)).isEqualTo(store.truth(old, Slots.ALL));
    }

    assertThat(downloads).hasValue(0);
  }

  @Test
  void aScanFetchesNoMoreOnceItHasItsLimit() {
    StoreRig store = start(0);
    String sql = "SELECT amount FROM t WHERE __time < " + timestamp(HOURS / 2) + " LIMIT 3";
    downloads.set(0);

    StoreRig.Answer answer = store.ask(sql, Slots.ALL, true);

    assertThat(answer.rows()).hasSize(3);
    assertThat(answer.coverage()).isEqualTo(store.truth(sql, Slots.ALL).coverage());
    assertThat(downloads.get()).isLessThan(HOURS / 10);
  }

  @Test
  void queriesThatFailToFetchGiveTheirRoomBack() {
    StoreRig store = start(0);
    outage = true;
    for (int query = 0; query < 50; query++) {
      assertThat(store.ask(ALL_HOURS, Slots.ALL, true).error()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
    outage = false;

    assertThat(store.ask(ALL_HOURS, Slots.ALL, true)).isEqualTo(store.truth(ALL_HOURS, Slots.ALL));
  }

  private StoreRig start(long resultBytes) {
    var copies = new DiskCopies(objects, folder, new PagePool(CACHE_BYTES), 0);
    var storage = new StoreRig.Storage(objects, copies, CACHE_BYTES, threads);
    StoreRig store = new StoreRig(new Random(1), resultBytes, 0, storage);
    for (int hour = 0; hour < HOURS; hour++) {
      store.append(hour * HOUR, ROWS);
    }
    return store;
  }

  private static String since(int hour) {
    return "SELECT flag, count(*) FROM t WHERE __time >= " + timestamp(hour) + " GROUP BY flag";
  }

  private static String timestamp(int hour) {
    return "MILLIS_TO_TIMESTAMP(" + hour * HOUR + ")";
  }

  /**
   * Without files' holes, and with the deleted files that are still open, where the system shows
   * those.
   */
  static long bytesOnDisk(Path folder) {
    long bytes;
    try (Scanner du =
        new Scanner(new ProcessBuilder("du", "-sk", folder.toString()).start().inputReader())) {
      bytes = du.nextLong() << 10;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (File open : filesIn(new File("/proc/self/fd"))) {
      try {
        String target = Files.readSymbolicLink(open.toPath()).toString();
        if (target.startsWith(folder.toString()) && target.endsWith("(deleted)")) {
          bytes += open.length();
        }
      } catch (IOException _) {
        // It has been closed since it was listed.
      }
    }
    return bytes;
  }

  private static List<File> filesIn(File folder) {
    File[] files = folder.listFiles();
    return files == null ? List.of() : List.of(files);
  }
}
