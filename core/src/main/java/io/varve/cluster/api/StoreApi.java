package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.base.Since;
import io.varve.rpc.Codec;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;
import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What other nodes ask of a store. */
public final class StoreApi {
  /** A status request with no news is answered after this long, to show that the store is alive. */
  public static final Duration STATUS_WAIT = Duration.ofMillis(500);

  private static final Codec<Long> LONG =
      Codec.of((value, out) -> out.writeLong(value), ByteBuf::readLong);

  public static final Method<ScanRequest, ScanReply> SCAN =
      new Method<>(
              "store.scan",
              Codec.of(ScanRequest::write, ScanRequest::read)
                  .changedIn(6, Codec.of(ScanRequest::writeWithShape, ScanRequest::readWithShape)),
              Codec.of(ScanReply::write, ScanReply::read))
          .reading();

  /** The scans that it has answered lately, for a store that is warming up. */
  @Since(6)
  public static final Method<Traffic.Ask, Traffic<ScanRequest>> RECENT =
      Method.bulk("store.recent", Codec.of(Traffic.Ask.class), Traffic.codec(SCAN.request()));

  /** Stops the scans of the query with this id. */
  public static final Method<Long, Empty> CANCEL = new Method<>("store.cancel", LONG, Empty.CODEC);

  public static final Method<Watch, Status> STATUS =
      new Method<>(
          "store.status",
          Codec.of(Watch::write, Watch::read),
          Codec.of(Status::write, Status::read)
              .changedIn(6, Codec.of(Status::writeWithCores, Status::readWithCores))
              .changedIn(7, Codec.of(Status::writeWithMissing, Status::readWithMissing)));

  /** Answered once the store has loaded those of the segments that lie in its slots. */
  public static final Method<Warm, Empty> WARM =
      Method.bulk("store.warm", Codec.of(Warm.class), Empty.CODEC);

  /** The timeline at a commit that the store holds. */
  public static final Method<Long, Timeline> TIMELINE =
      Method.bulk("store.timeline", LONG, Codec.of(Timeline.class));

  /** The layouts that a store has chosen from the queries of the table with this id. */
  public static final Method<Long, LayoutUses> LAYOUTS =
      new Method<>("store.layouts", LONG, Codec.of(LayoutUses.class));

  /** What keeps a store from its next epoch. */
  public enum Progress {
    /** Nothing: it has published all that it has heard of. */
    CURRENT,
    LOADING,
    /** Object storage, which has not answered for a second. */
    STALLED,
    /** Object storage, whose requests fail. */
    FAILING;

    public boolean waitsForStorage() {
      return this == STALLED || this == FAILING;
    }
  }

  /**
   * How far a store has followed the timeline.
   *
   * @param held the commits of which it has images, ascending. A late store skips some.
   * @param late where it has gone on without a table's images
   * @param shortImages where those lack live rows that the commit names
   * @param strainedTables those of which it can hardly take more fresh rows or small segments
   * @param ingestionMustYield whether scans are queueing, and ingestion has its share of the cores
   */
  public record Epochs(
      long[] held,
      TableGaps late,
      TableGaps shortImages,
      Progress progress,
      long[] strainedTables,
      boolean ingestionMustYield) {
    public static Epochs of(long... held) {
      return new Epochs(held, TableGaps.NONE, TableGaps.NONE, Progress.CURRENT, new long[0], false);
    }

    void write(ByteBuf out) {
      Wire.writeLongs(out, held);
      late.write(out);
      shortImages.write(out);
      Wire.writeLongs(out.writeByte(progress.ordinal()), strainedTables);
      out.writeBoolean(ingestionMustYield);
    }

    static Epochs read(ByteBuf in) {
      return new Epochs(
          Wire.readLongs(in),
          TableGaps.read(in),
          TableGaps.read(in),
          Progress.values()[in.readByte()],
          Wire.readLongs(in),
          in.readBoolean());
    }
  }

  /**
   * The shards that a store has images of.
   *
   * @param current what it follows, and has at commit {@code since} and later
   * @param earlier the same for the commits before, while it has any of them
   * @param warm those of the current whose segments it has loaded, or none while it warms up
   */
  public record Holding(
      ShardRanges current, long since, @Nullable Holding earlier, ShardRanges warm) {
    public static Holding of(ShardRanges ranges) {
      return new Holding(ranges, 0, null, ranges);
    }

    public ShardRanges at(long commit) {
      return commit >= since || earlier == null ? current : earlier.at(commit);
    }

    /** Without what it had only before a commit. */
    public Holding from(long commit) {
      return earlier == null
          ? this
          : new Holding(current, since, commit >= since ? null : earlier.from(commit), warm);
    }

    void write(ByteBuf out) {
      write(current, out);
      out.writeLong(since).writeBoolean(earlier != null);
      if (earlier != null) {
        earlier.write(out);
      }
      write(warm, out);
    }

    static Holding read(ByteBuf in) {
      return new Holding(
          readRanges(in), in.readLong(), in.readBoolean() ? read(in) : null, readRanges(in));
    }

    private static void write(ShardRanges ranges, ByteBuf out) {
      out.writeByte(ranges.ranges().size());
      ranges.ranges().forEach(range -> out.writeLong(range.slots()).writeByte(range.stripes()));
    }

    private static ShardRanges readRanges(ByteBuf in) {
      ShardRange[] ranges = new ShardRange[in.readByte()];
      Arrays.setAll(ranges, _ -> new ShardRange(in.readLong(), in.readUnsignedByte()));
      return new ShardRanges(List.of(ranges));
    }
  }

  /**
   * What a store can answer quickly.
   *
   * @param draining whether it is about to stop
   * @param cores how many scans it can run at once, or 1 if it is of release 0.5.0
   * @param missesWriter whether its latest epoch lacks the live rows of a writer that has fallen
   *     {@link LivePace#silence silent}, so that the next is likely to lack them too
   */
  public record Status(
      Epochs epochs, Holding holding, boolean draining, int cores, boolean missesWriter) {
    public static final Status UNKNOWN =
        new Status(Epochs.of(), Holding.of(ShardRanges.NONE), false, 1, false);

    /** Its latest epoch, or -1 before its first. */
    public long commit() {
      return epochs.held.length == 0 ? -1 : epochs.held[epochs.held.length - 1];
    }

    /** Whether it has a commit's images of every table. */
    public boolean holds(long commit) {
      return hasEpoch(commit) && !epochs.late.anyAt(commit);
    }

    public boolean holds(long table, long commit) {
      return hasEpoch(commit) && !epochs.late.has(table, commit);
    }

    /** Whether it has a commit's images of the tables that are not late. */
    public boolean hasEpoch(long commit) {
      return Arrays.binarySearch(epochs.held, commit) >= 0;
    }

    /** Whether it has published some epoch from this commit on, with every table. */
    public boolean reached(long commit) {
      return Arrays.stream(epochs.held).anyMatch(held -> held >= commit && holds(held));
    }

    public boolean reached(long table, long commit) {
      return Arrays.stream(epochs.held).anyMatch(held -> held >= commit && holds(table, held));
    }

    /** Whether it has no image of a table from before a commit. */
    public boolean hasLeftBehind(long table, long commit) {
      return epochs.held.length == 0 || (epochs.held[0] >= commit && reached(table, commit));
    }

    void write(ByteBuf out) {
      epochs.write(out);
      holding.write(out);
      out.writeBoolean(draining);
    }

    static Status read(ByteBuf in) {
      return new Status(Epochs.read(in), Holding.read(in), in.readBoolean(), 1, false);
    }

    void writeWithCores(ByteBuf out) {
      write(out);
      out.writeInt(cores);
    }

    static Status readWithCores(ByteBuf in) {
      Status rest = read(in);
      return new Status(rest.epochs, rest.holding, rest.draining, in.readInt(), false);
    }

    void writeWithMissing(ByteBuf out) {
      writeWithCores(out);
      out.writeBoolean(missesWriter);
    }

    static Status readWithMissing(ByteBuf in) {
      Status rest = readWithCores(in);
      return new Status(rest.epochs, rest.holding, rest.draining, rest.cores, in.readBoolean());
    }
  }

  /**
   * Segments that are about to be committed to a table.
   *
   * @param urgent whether they take fresh rows off the stores' heaps. Others are loaded in turn.
   */
  public record Warm(String table, List<StoredSegment> segments, boolean urgent) {}

  /**
   * A status request.
   *
   * @param known it is answered once the store serves a commit other than this
   * @param inUse the commits that the caller plans queries on, whose images the store should keep
   */
  public record Watch(long known, long... inUse) {
    public static final long NO_COMMIT = Long.MAX_VALUE;
    public static final Watch AT_ONCE = new Watch(NO_COMMIT);

    void write(ByteBuf out) {
      Wire.writeLongs(out.writeLong(known), inUse);
    }

    static Watch read(ByteBuf in) {
      return new Watch(in.readLong(), Wire.readLongs(in));
    }
  }

  public record LayoutUses(List<LayoutUse> layouts) {}

  /**
   * One layout of one store.
   *
   * @param sortedBy its dimensions and time, in the order of its rows
   * @param buckets how many its queries have lately read
   * @param files how many have rollups or an index of their own
   * @param summaries how many rollups stand for several files
   */
  public record LayoutUse(
      List<String> sortedBy,
      List<String> measures,
      long queries,
      long idleSeconds,
      int buckets,
      long files,
      int summaries,
      long bytes) {}

  private StoreApi() {}

  public static List<Node> stores(Timeline timeline) {
    return timeline.nodes().stream().filter(node -> node.role().equals(Node.STORE)).toList();
  }

  /** The running stores that the placement gives any shard of some slots, or has yet to place. */
  public static List<Node> holdersOf(Timeline timeline, long slots) {
    return stores(timeline).stream()
        .filter(store -> {
          Assignment place = timeline.assignment(store.name());
          return place == null
              || place.followed().ranges().stream().anyMatch(range -> (range.slots() & slots) != 0);
        })
        .toList();
  }
}
