package io.varve.router.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.varve.base.VarveException;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Collects the server's messages until they are flushed. Used only on the channel's loop. */
final class Replies {
  /** More than this is sent without being asked for. */
  static final int CHUNK_BYTES = 64 << 10;

  private static final int FIRST_BYTES = 4 << 10;

  private final Channel channel;
  private @Nullable ByteBuf pending;
  private CompletableFuture<Void> lastSent = Session.DONE;

  Replies(Channel channel) {
    this.channel = channel;
  }

  ByteBuf buffer() {
    if (pending == null) {
      pending = channel.alloc().ioBuffer(FIRST_BYTES);
    }
    return pending;
  }

  boolean full() {
    return pending != null && pending.readableBytes() >= CHUNK_BYTES;
  }

  /** Ends once the client has room for more, so that one which does not read is not served. */
  CompletableFuture<Void> flush() {
    ByteBuf all = pending;
    pending = null;
    if (all == null) {
      return Session.DONE;
    }
    ChannelFuture written = channel.writeAndFlush(all);
    if (written.isDone()) {
      return Session.DONE;
    }
    var sent = new CompletableFuture<Void>();
    written.addListener(_ -> sent.complete(null));
    lastSent = sent;
    return sent;
  }

  boolean waitsForClient() {
    return !lastSent.isDone();
  }

  static void write(ByteBuf out, char type, Consumer<ByteBuf> fields) {
    int start = out.writerIndex();
    try {
      fields.accept(out.writeByte(type).writeInt(0));
    } catch (RuntimeException | Error failure) {
      out.writerIndex(start);
      throw failure;
    }
    out.setInt(start + 1, out.writerIndex() - start - 1);
  }

  void add(char type, Consumer<ByteBuf> fields) {
    write(buffer(), type, fields);
  }

  void add(ByteBuf messages) {
    buffer().writeBytes(messages);
  }

  void add(char type) {
    buffer().writeByte(type).writeInt(Integer.BYTES);
  }

  static ByteBuf text(ByteBuf out, String text) {
    ByteBufUtil.writeUtf8(out, text.replace('\0', '?'));
    return out.writeByte(0);
  }

  void complete(String tag) {
    add('C', out -> text(out, tag));
  }

  void status(String setting, String value) {
    add('S', out -> text(text(out, setting), value));
  }

  /** {@code binary} tells each column's format. Null stands for a statement that gives no rows. */
  void describe(@Nullable List<Field> fields, IntPredicate binary) {
    if (fields == null) {
      add('n');
      return;
    }
    add(
        'T',
        out -> {
          out.writeShort(fields.size());
          for (int i = 0; i < fields.size(); i++) {
            Field field = fields.get(i);
            text(out, field.name()).writeInt(0).writeShort(0);
            out.writeInt(field.type().oid)
                .writeShort(field.type().length)
                .writeInt(field.modifier());
            out.writeShort(binary.test(i) ? 1 : 0);
          }
        });
  }

  void error(String severity, VarveException failure) {
    report('E', severity, SqlState.of(failure), failure.getMessage());
  }

  void warn(String message) {
    report('N', "WARNING", "01000", message);
  }

  /** Drivers prepare a statement again only if its error names the routine that Postgres's does. */
  private void report(char type, String severity, String code, String message) {
    add(
        type,
        out -> {
          text(text(out.writeByte('S'), severity).writeByte('V'), severity);
          text(text(out.writeByte('C'), code).writeByte('M'), message);
          if (message.equals(Portal.CHANGED_TYPES)) {
            text(out.writeByte('R'), "RevalidateCachedQuery");
          }
          out.writeByte(0);
        });
  }
}
