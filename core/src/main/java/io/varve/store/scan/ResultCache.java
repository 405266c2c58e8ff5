package io.varve.store.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.query.exec.ScanStats;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Partial results of sets of files. A file never changes and an entry names exactly the files that
 * it stands for, so nothing is ever invalidated: an entry just stops being asked for.
 */
public final class ResultCache {
  /** What the objects around an entry's arrays take. */
  private static final int ENTRY_BYTES = 192;

  private static final int MIN_ENTRIES = 32;
  private static final long MAX_RESULT_BYTES = 16 << 20;

  /** Making a result anew from an older one costs about as much as reading so many sources. */
  private static final int RECORDING_COST_IN_SOURCES = 16;

  private static final int SIGHTINGS = 1 << 16;

  /** Past this many started scans, a store is overloaded. */
  private static final int CROWD = 64;

  private static final int RECORDERS_IN_A_CROWD_ONE_IN = 16;

  /** A result pays for itself if merging it is quicker than reading what it stands for. */
  private static final int WORTHWHILE_BYTES_PER_ROW = 4;

  private static final int WORTHWHILE_BYTES_PER_SEGMENT = 128;

  /** A few summaries are read about as quickly as their result is made and merged. */
  private static final int LEAST_LASTING_BYTES = 32 * WORTHWHILE_BYTES_PER_SEGMENT;

  /**
   * Where a result is kept.
   *
   * @param question everything but files and times that decides the result
   * @param source the id of a file, or one of the constants here
   * @param from with {@code to}, the times that the result is of
   */
  record Address(Question question, long source, long from, long to) {
    static final long WHOLE_WINDOW = -1;

    static final long BULK_RUN = -2;
    static final long EXTRA_RUN = -3;
    static final long LASTING = -5;

    /** Rows of the tail. Its {@code from} and {@code to} are the digest that names them. */
    static final long FRESH = -4;

    /** All that a window reads of stored rollups, by their name. */
    static final long ROLLED = -6;

    /** The whole seconds between a window's start and its core. */
    static final long SECONDS = -7;

    /** Loose files or blocks, by the names of the first and the last. */
    static final long YOUNG_RUN = -8;
  }

  /** Bytes that compare by content. */
  static final class Question {
    private final byte[] bytes;
    private final int hash;

    Question(byte[] bytes) {
      this.bytes = bytes;
      // Neighbouring ids often collide in Arrays.hashCode.
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      hash = (int) checksum.getValue();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Question question && Arrays.equals(bytes, question.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /**
   * What a scan found.
   *
   * @param contents names its files where the address does not. A later set takes the entry's
   *     place.
   * @param partial null if reading the files again is the better way
   */
  record Entry(
      long[] contents,
      byte @Nullable [] partial,
      long segments,
      AtomicBoolean used,
      AtomicInteger readBeside) {
    Entry(long[] contents, byte @Nullable [] partial, long segments) {
      this(contents, partial, segments, new AtomicBoolean(), new AtomicInteger());
    }

    /** If so, its successor probably will be too. */
    boolean wasUsed() {
      return used.getPlain();
    }

    /**
     * Notes that a request reads so many sources beside it. Tells whether that one should add them
     * to it.
     */
    boolean outgrownBy(int sources) {
      if (sources == 0 || readBeside.addAndGet(sources) < RECORDING_COST_IN_SOURCES) {
        return false;
      }
      readBeside.set(0);
      return true;
    }
  }

  private final long capacityBytes;
  private final Cache<Address, Entry> entries;

  /** Hashes of what was missed lately. A lost or a false one costs a little time, so no lock. */
  private final int[] sightings = new int[SIGHTINGS];

  private final AtomicInteger crowded = new AtomicInteger();
  private final LongAdder hits = new LongAdder();
  private final LongAdder misses = new LongAdder();
  private final LongAdder segmentsSpared = new LongAdder();
  private final LongAdder segmentsRead = new LongAdder();

  public ResultCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .weigher(ResultCache::weigh)
            .executor(Runnable::run)
            .build();
  }

  private static int weigh(Address address, Entry entry) {
    return ENTRY_BYTES
        + address.question.bytes.length
        + entry.contents.length * Long.BYTES
        + (entry.partial == null ? 0 : entry.partial.length);
  }

  boolean enabled() {
    return capacityBytes > 0;
  }

  /**
   * Whether a request may add results. That takes it up to four times a scan's memory, so in a
   * backlog only a few do, which is enough to warm the cache.
   */
  boolean mayRecord(int scansStarted) {
    return scansStarted <= CROWD || crowded.incrementAndGet() % RECORDERS_IN_A_CROWD_ONE_IN == 0;
  }

  /** The most memory that a result may take, also while it is being made. */
  long maxResultBytes() {
    return Math.min(MAX_RESULT_BYTES, capacityBytes / MIN_ENTRIES);
  }

  @Nullable Entry at(Address address) {
    return entries.getIfPresent(address);
  }

  @Nullable Entry find(Address address, long[] contents) {
    Entry entry = at(address);
    return entry != null && Arrays.equals(entry.contents, contents) ? entry : null;
  }

  /**
   * The result of an entry that fits its request, if there is one. It counts as a hit or a miss.
   */
  byte @Nullable [] take(@Nullable Entry entry) {
    if (entry == null || entry.partial == null) {
      misses.increment();
      return null;
    }
    if (!entry.wasUsed()) {
      entry.used.setPlain(true);
    }
    hits.increment();
    segmentsSpared.add(entry.segments);
    return entry.partial;
  }

  /** Whether what is kept at an address was of use, as its successor then probably will be. */
  boolean wasUsed(Address address) {
    Entry entry = entries.policy().getIfPresentQuietly(address);
    return entry != null && entry.wasUsed();
  }

  /** Notes a miss, and tells whether the very same was missed a short while ago. */
  boolean missedBefore(Address address, long[] contents) {
    int hash = HashCommon.mix(address.hashCode()) + Arrays.hashCode(contents);
    int at = HashCommon.mix(hash) & (SIGHTINGS - 1);
    boolean seen = sightings[at] == hash;
    sightings[at] = hash;
    return seen;
  }

  void keep(Address address, long[] contents, byte[] partial, ScanStats read) {
    long worthwhile =
        WORTHWHILE_BYTES_PER_ROW * (read.rawRows() + read.projectionRows())
            + WORTHWHILE_BYTES_PER_SEGMENT * (read.segments() + read.blocks());
    boolean cheap = address.source == Address.LASTING && worthwhile < LEAST_LASTING_BYTES;
    if (cheap || partial.length > Math.min(worthwhile, maxResultBytes())) {
      refuse(address, contents);
    } else {
      entries.put(address, new Entry(contents, partial, read.segments()));
    }
  }

  /** Remembers that a result is not worth making apart from its query. */
  void refuse(Address address, long[] contents) {
    entries.put(address, new Entry(contents, null, 0));
  }

  void countRead(int segments) {
    segmentsRead.add(segments);
  }

  long hits() {
    return hits.sum();
  }

  long bytes() {
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  void export(MeterRegistry metrics) {
    count(metrics, "varve.store.results.hits", hits);
    count(metrics, "varve.store.results.misses", misses);
    count(metrics, "varve.store.segments.spared", segmentsSpared);
    count(metrics, "varve.store.segments.read", segmentsRead);
    Gauge.builder("varve.store.results.bytes", this::bytes).register(metrics);
  }

  private static void count(MeterRegistry metrics, String name, LongAdder counter) {
    FunctionCounter.builder(name, counter, LongAdder::sum).register(metrics);
  }
}
