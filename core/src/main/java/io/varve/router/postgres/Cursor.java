package io.varve.router.postgres;

import io.netty.buffer.ByteBuf;
import io.varve.base.Tenant;
import io.varve.router.postgres.types.Rows;
import java.time.ZoneId;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A place in a result. Its rows are spelled a chunk at a time, as the client reads them. */
final class Cursor {
  final Rows rows;

  /** The filters under which it was made. */
  final @Nullable Tenant tenant;

  private int position;

  /** Whether a sending broke off, after which nobody knows which rows the client has kept. */
  boolean broken;

  Cursor(Rows rows, @Nullable Tenant tenant) {
    this.rows = rows;
    this.tenant = tenant;
  }

  int left() {
    return rows.count() - position;
  }

  void skip(int count) {
    position += count;
  }

  /** Writes up to {@code most} rows, and stops after the one that fills a chunk. */
  int write(int most, IntPredicate binary, ZoneId zone, ByteBuf out) {
    int width = rows.fields().size();
    Consumer<ByteBuf> row =
        cells -> {
          cells.writeShort(width);
          for (int i = 0; i < width; i++) {
            rows.write(position, i, binary.test(i), zone, cells);
            if (cells.readableBytes() > Rows.MAX_ROW_BYTES) {
              throw Rows.rowTooLarge();
            }
          }
        };
    int count = 0;
    do {
      Replies.write(out, 'D', row);
      position++;
    } while (++count < most && out.readableBytes() < Replies.CHUNK_BYTES);
    return count;
  }
}
