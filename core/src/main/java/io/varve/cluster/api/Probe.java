package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.varve.base.Mappers;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.StoredSegment;
import java.util.BitSet;
import java.util.List;

/**
 * Asks which of some identities some files of a unique table hold. It names the files, so any store
 * gives the same answer, whatever commit it has reached.
 *
 * @param columns the table's identity columns, of which {@code identities} has the values
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Probe(int[] columns, RowBatch identities, List<StoredSegment> files) {
  public static final Method<Probe, Found> METHOD =
      Method.bulk(
          "store.probe", Codec.of(Probe::write, Probe::read), Codec.of(Found::write, Found::read));

  /** The identities that are there, and the files that have any, by their indexes in the probe. */
  public record Found(BitSet rows, BitSet files) {
    public static Found nothing() {
      return new Found(new BitSet(), new BitSet());
    }

    public Found and(Found other) {
      Found both = nothing();
      for (Found each : List.of(this, other)) {
        both.rows.or(each.rows);
        both.files.or(each.files);
      }
      return both;
    }

    private void write(ByteBuf out) {
      Wire.writeBytes(out, rows.toByteArray());
      Wire.writeBytes(out, files.toByteArray());
    }

    private static Found read(ByteBuf in) {
      return new Found(BitSet.valueOf(Wire.readBytes(in)), BitSet.valueOf(Wire.readBytes(in)));
    }
  }

  private void write(ByteBuf out) {
    Wire.writeInts(out, columns);
    identities.write(out);
    Wire.writeBytes(out, Mappers.BINARY.writeValueAsBytes(files));
  }

  private static Probe read(ByteBuf in) {
    return new Probe(
        Wire.readInts(in),
        RowBatch.read(in),
        List.of(Mappers.BINARY.readValue(Wire.readBytes(in), StoredSegment[].class)));
  }
}
