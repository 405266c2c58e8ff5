package io.varve.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.router.postgres.types.BinaryValues;
import io.varve.router.postgres.types.PgType;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One connection of the Postgres protocol, which prepares queries as a driver does. */
final class PostgresCaller implements AutoCloseable {
  private static final int VERSION_3 = 3 << 16;
  private static final Pattern TABLE = Pattern.compile("(?<= FROM )\\w+");
  private static final Pattern VALUE = Pattern.compile("(?<= = |TIMESTAMP\\()(?:(\\d+)|'(\\w+)')");

  /** The states of failures that a busy machine causes. */
  private static final Pattern PASSING = Pattern.compile("\0C5[378]");

  private final PatientSocket socket;
  private final ByteBuf out = Unpooled.buffer();

  PostgresCaller(int port, String token, BooleanSupplier timeIsUp) throws IOException {
    socket = new PatientSocket(port, timeIsUp);
    out.writeInt(0).writeInt(VERSION_3);
    text("user\0rehearsal\0").setInt(0, out.readableBytes());
    add('p', () -> text(token));
  }

  /** Waits to be let in. */
  void start() throws IOException {
    require(exchange());
  }

  /** Prepares a query, and runs it so many times. */
  void ask(String sql, int times, boolean binary) throws IOException {
    List<MatchResult> values = VALUE.matcher(sql).results().toList();
    String prepared = TABLE.matcher(sql).replaceAll("\"$0\"");
    for (int n = 1; n <= values.size(); n++) {
      prepared = VALUE.matcher(prepared).replaceFirst("\\$" + n);
    }
    parse(prepared, values);
    for (int done = 0; done < times; ) {
      bind(values, binary);
      if (done == 0) {
        add('D', () -> text("P"));
      }
      add('E', () -> text("").writeInt(0));
      add('S', () -> {});
      String error = exchange();
      if (error != null && PASSING.matcher(error).find()) {
        socket.pause();
        parse(prepared, values);
      } else {
        require(error);
        done++;
      }
    }
  }

  /** Sends a simple query, and minds no failure. */
  void attempt(String sql) throws IOException {
    add('Q', () -> text(TABLE.matcher(sql).replaceAll("\"$0\"")));
    var _ = exchange();
  }

  private static PgType typeOf(MatchResult value) {
    return value.group(1) == null ? PgType.TEXT : PgType.INT8;
  }

  private void parse(String sql, List<MatchResult> values) {
    add(
        'P',
        () -> {
          text("\0" + sql).writeShort(values.size());
          values.forEach(value -> out.writeInt(typeOf(value).oid));
        });
  }

  private void bind(List<MatchResult> values, boolean binary) {
    int format = binary ? 1 : 0;
    add(
        'B',
        () -> {
          text("\0").writeShort(1).writeShort(format).writeShort(values.size());
          for (MatchResult value : values) {
            Object given = value.group(1) == null ? value.group(2) : Long.valueOf(value.group(1));
            BinaryValues.writeCell(given, typeOf(value), binary, ZoneOffset.UTC, out);
          }
          out.writeShort(1).writeShort(format);
        });
  }

  private ByteBuf text(String text) {
    ByteBufUtil.writeUtf8(out, text);
    return out.writeByte(0);
  }

  private void add(char type, Runnable fields) {
    int start = out.writeByte(type).writerIndex();
    out.writeInt(0);
    fields.run();
    out.setInt(start, out.writerIndex() - start);
  }

  /** Sends what was added, reads until the router is ready, and gives its error if it sent one. */
  private @Nullable String exchange() throws IOException {
    socket.write(ByteBufUtil.getBytes(out));
    out.clear();
    String error = null;
    for (int type = 0; type != 'Z'; ) {
      type = socket.in.readByte();
      byte[] body = socket.in.readNBytes(socket.in.readInt() - Integer.BYTES);
      error = type == 'E' ? new String(body, UTF_8) : error;
    }
    return error;
  }

  private static void require(@Nullable String error) throws IOException {
    if (error != null) {
      throw new IOException("A Postgres client got " + error.replace('\0', ' '));
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
