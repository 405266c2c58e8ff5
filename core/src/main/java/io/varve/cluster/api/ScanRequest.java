package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.base.Mappers;
import io.varve.query.plan.Params;
import io.varve.rpc.Codec;
import io.varve.rpc.Wire;
import io.varve.schema.ShardRange;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a store to scan some shards of a table, as they are at one commit.
 *
 * @param view the table itself, for a store that does not hold this commit or these shards
 * @param encodedView what a store gets in its place, to decode once it has the memory
 */
@SuppressWarnings("ArrayRecordComponent")
public record ScanRequest(
    Query query, ShardRange range, Want want, @Nullable View view, byte @Nullable [] encodedView) {

  private static final Codec<View> VIEW = Codec.of(View.class);
  private static final Codec<byte[]> ENCODED_VIEW =
      Codec.of(
          (bytes, out) -> out.writeInt(bytes.length).writeBytes(bytes),
          in -> Wire.readBytes(in, in.readInt()));
  private static final List<Want> WANTS = List.of(Want.values());

  /**
   * What all the requests of one query share.
   *
   * @param id names the query in a cancellation
   * @param select the stage in Smile, by which the store finds its compiled form
   * @param tenant with the table, {@code shape} and {@code key}, whose share of the store it takes
   * @param shape a hash of its stage, and of about how far back its window starts
   * @param key a hash of the keys that it names, or else its shape
   * @param lostRollups the cuts of the stored rollups that no request may read
   */
  public record Query(
      long id,
      long table,
      long commit,
      byte[] select,
      Params params,
      boolean live,
      boolean fastPaths,
      long timeoutMillis,
      String tenant,
      int shape,
      long key,
      List<Long> lostRollups) {
    /** One whose shape is its stage alone. */
    public Query(
        long id,
        long table,
        long commit,
        byte[] select,
        Params params,
        boolean live,
        boolean fastPaths,
        long timeoutMillis,
        String tenant,
        long key) {
      this(
          id,
          table,
          commit,
          select,
          params,
          live,
          fastPaths,
          timeoutMillis,
          tenant,
          Arrays.hashCode(select),
          key,
          List.of());
    }

    public Query without(List<Long> rollups) {
      return with(timeoutMillis, shape, rollups);
    }

    private Query with(long millis, int as, List<Long> rollups) {
      return new Query(
          id, table, commit, select, params, live, fastPaths, millis, tenant, as, key, rollups);
    }
  }

  /** What the store should send back. */
  public enum Want {
    /** Its share, for the router to merge with others. */
    PARTIAL,
    /** The finished rows: no other store has any that match. */
    ROWS
  }

  /** A table's buckets that a query touches, and the writers that hold their live rows. */
  public record View(TableView table, List<Node> nodes) {
    public static View of(byte[] encoded) {
      return Wire.decoding(() -> Mappers.BINARY.readValue(encoded, View.class));
    }
  }

  public ScanRequest(Query query, ShardRange range, Want want, @Nullable View view) {
    this(query, range, want, view, null);
  }

  public boolean hasView() {
    return view != null || encodedView != null;
  }

  public ScanRequest with(View table) {
    return new ScanRequest(query, range, want, table);
  }

  public long slots() {
    return range.slots();
  }

  /** The same request, once it has waited for so long. */
  public ScanRequest after(long nanos) {
    if (nanos == 0) {
      return this;
    }
    long millis = Math.max(1, query.timeoutMillis - nanos / 1_000_000);
    return new ScanRequest(
        query.with(millis, query.shape, query.lostRollups), range, want, view, encodedView);
  }

  void write(ByteBuf out) {
    out.writeLong(query.id).writeLong(query.table).writeLong(query.commit);
    Wire.writeBytes(out, query.select);
    query.params.write(out);
    out.writeBoolean(query.live).writeBoolean(query.fastPaths).writeLong(query.timeoutMillis);
    Wire.writeString(out, query.tenant);
    out.writeLong(query.key);
    writeCuts(query.lostRollups, out);
    out.writeLong(range.slots()).writeByte(range.stripes()).writeByte(want.ordinal());
    out.writeBoolean(view != null);
    if (view != null) {
      VIEW.write(view, out);
    }
  }

  void writeWithShape(ByteBuf out) {
    write(out);
    out.writeInt(query.shape);
  }

  static ScanRequest readWithShape(ByteBuf in) {
    ScanRequest rest = read(in);
    Query query = rest.query.with(rest.query.timeoutMillis, in.readInt(), rest.query.lostRollups);
    return new ScanRequest(query, rest.range, rest.want, null, rest.encodedView);
  }

  static void writeCuts(List<Long> cuts, ByteBuf out) {
    Wire.writeVarInt(out, cuts.size());
    cuts.forEach(out::writeLong);
  }

  static List<Long> readCuts(ByteBuf in) {
    Long[] cuts = new Long[Wire.readCount(in)];
    Arrays.setAll(cuts, _ -> in.readLong());
    return List.of(cuts);
  }

  static ScanRequest read(ByteBuf in) {
    Query query =
        new Query(
                in.readLong(),
                in.readLong(),
                in.readLong(),
                Wire.readBytes(in),
                Params.read(in),
                in.readBoolean(),
                in.readBoolean(),
                in.readLong(),
                Wire.readString(in),
                in.readLong())
            .without(readCuts(in));
    ShardRange range = new ShardRange(in.readLong(), in.readUnsignedByte());
    Want want = WANTS.get(in.readByte());
    return new ScanRequest(
        query, range, want, null, in.readBoolean() ? ENCODED_VIEW.read(in) : null);
  }
}
