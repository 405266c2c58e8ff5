package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.ScanStats;
import io.varve.rpc.Wire;
import io.varve.timeline.Bucket;
import io.varve.timeline.TaskCut;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** A store's answer to a {@link ScanRequest}. */
public sealed interface ScanReply {
  /** The store does not hold that commit or those slots, and needs the table's view. */
  record NeedsView() implements ScanReply {}

  /** The store has too many scans waiting, and has spent next to nothing on this one. */
  record Refused() implements ScanReply {}

  /** The stored rollups of these cuts have a missing or damaged file, so all must do without. */
  record LostRollups(List<Long> cuts) implements ScanReply {}

  /**
   * The scan's outcome.
   *
   * @param coverage the sum of {@link #coverageOf} over the origins that the store accounted for,
   *     and over the cuts if it counted all live rows
   * @param partial whether the store lacks some live rows that the commit names
   * @param result a row batch or a partial result, as the request wanted
   * @param newest no row that the request could read in the bucket where its window ends is later
   *     than this
   * @param ranNanos how long it took, without its waits for a turn. A router takes the rest of the
   *     round trip for the age of the store's queue.
   */
  record Scanned(
      long coverage, boolean partial, ScanStats stats, byte[] result, long newest, long ranNanos)
      implements ScanReply {
    public Scanned(long coverage, boolean partial, ScanStats stats, byte[] result) {
      this(coverage, partial, stats, result, Long.MAX_VALUE, 0);
    }

    public Scanned ranFor(long nanos) {
      return new Scanned(coverage, partial, stats, result, newest, nanos);
    }
  }

  /**
   * An origin's share of a coverage. A sum of these stands for a set of origins in eight bytes, and
   * changes when one is left out or counted twice.
   */
  static long coverageOf(long origin) {
    return HashCommon.murmurHash3(origin);
  }

  /** A task's share of a coverage, if its rows were counted up to a chunk. */
  static long coverageOf(long task, long chunk) {
    return coverageOf(coverageOf(task) + chunk);
  }

  /** The coverage that a reply must show for a table's live rows. */
  static long coverageOf(List<TaskCut> cuts) {
    return cuts.stream().mapToLong(cut -> coverageOf(cut.task(), cut.chunk())).sum();
  }

  /** The coverage that a reply must show for a bucket. */
  static long coverageOf(Bucket bucket) {
    return bucket.sumOverOrigins(ScanReply::coverageOf);
  }

  static void write(ScanReply reply, ByteBuf out) {
    switch (reply) {
      case NeedsView _ -> out.writeByte(0);
      case Scanned scan -> {
        out.writeByte(1).writeLong(scan.coverage).writeBoolean(scan.partial);
        scan.stats.write(out);
        Wire.writeBytes(out, scan.result);
        out.writeLong(scan.newest).writeLong(scan.ranNanos);
      }
      case Refused _ -> out.writeByte(2);
      case LostRollups lost -> ScanRequest.writeCuts(lost.cuts, out.writeByte(3));
    }
  }

  static ScanReply read(ByteBuf in) {
    return switch (in.readByte()) {
      case 0 -> new NeedsView();
      case 1 ->
          new Scanned(
              in.readLong(),
              in.readBoolean(),
              ScanStats.read(in),
              Wire.readBytes(in),
              in.readLong(),
              in.readLong());
      case 3 -> new LostRollups(ScanRequest.readCuts(in));
      default -> new Refused();
    };
  }
}
