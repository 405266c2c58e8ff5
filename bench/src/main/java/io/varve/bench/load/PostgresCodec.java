package io.varve.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient;
import io.varve.router.postgres.types.BinaryValues;
import io.varve.router.postgres.types.PgType;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One connection's side of the Postgres protocol, as a driver speaks it. It prepares each statement
 * once, and becomes active when the router has let it in.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PostgresCodec extends ChannelDuplexHandler {
  private static final int VERSION_3 = 3 << 16;
  private static final int ASKS_PASSWORD = 3;
  private static final long EPOCH_MILLIS = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final Map<String, String> MARKS =
      Map.of("stale", "X-Varve-Stale", "partial", "X-Varve-Live", "lagging", "X-Varve-Lagging");

  /** A query with parameters for the whole numbers and the strings of its WHERE clause. */
  record Prepared(String sql, List<Object> values) {
    private static final Pattern VALUE =
        Pattern.compile("(?<=[=<>(,] ?)(?:(\\d{1,18})(?![\\d.])|'([^']*+)'(?!'))");

    static Prepared of(String sql) {
      int end = sql.contains(" GROUP BY ") ? sql.indexOf(" GROUP BY ") : sql.length();
      Matcher value = VALUE.matcher(sql).region(sql.indexOf(" WHERE "), end);
      var text = new StringBuilder(sql.length());
      List<Object> values = new ArrayList<>();
      int copied = 0;
      for (; value.find(); copied = value.end()) {
        values.add(value.group(1) == null ? value.group(2) : Long.valueOf(value.group(1)));
        text.append(sql, copied, value.start()).append('$').append(values.size());
      }
      return new Prepared(text.append(sql, copied, sql.length()).toString(), values);
    }
  }

  /** {@code columns} is its RowDescription, once that has come. */
  private static final class Known {
    final String name;
    byte @Nullable [] columns;

    Known(String name) {
      this.name = name;
    }
  }

  private final Map<String, Known> statements = new HashMap<>();
  private Known current = new Known("");
  private FullHttpResponse response = emptyResponse();
  private boolean admitted;
  private int named;

  static ChannelHandler framing(int maxBytes) {
    return new LengthFieldBasedFrameDecoder(maxBytes, 1, Integer.BYTES, -Integer.BYTES, 0);
  }

  private static FullHttpResponse emptyResponse() {
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.buffer(0));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf out = context.alloc().buffer().writeInt(0).writeInt(VERSION_3);
    String timeout = Long.toString(QueryDriver.TIMEOUT.toMillis());
    Stream.of(
            "user",
            "bench",
            "statement_timeout",
            timeout,
            "varve.report",
            "on",
            "varve.allowPartial",
            "on",
            "")
        .forEach(word -> text(out, word));
    context.writeAndFlush(out.setInt(0, out.readableBytes()));
  }

  private static ByteBuf text(ByteBuf out, String text) {
    ByteBufUtil.writeUtf8(out, text);
    return out.writeByte(0);
  }

  private static ByteBuf message(ByteBuf out, char type, Consumer<ByteBuf> fields) {
    int start = out.writeByte(type).writerIndex();
    fields.accept(out.writeInt(0));
    return out.setInt(start, out.writerIndex() - start);
  }

  /** A statement whose first run failed is prepared again, under a new name. */
  @Override
  public void write(ChannelHandlerContext context, Object request, ChannelPromise promise) {
    Prepared query = (Prepared) request;
    ByteBuf out = context.alloc().buffer();
    Known known = statements.get(query.sql);
    current = known == null || known.columns == null ? prepare(query, out) : known;
    message(out, 'B', fields -> bind(query, fields));
    if (current.columns == null) {
      message(out, 'D', fields -> text(fields.writeByte('P'), ""));
    } else {
      response.content().writeBytes(current.columns);
    }
    message(out, 'E', fields -> text(fields, "").writeInt(0));
    context.write(message(out, 'S', _ -> {}), promise);
  }

  private Known prepare(Prepared query, ByteBuf out) {
    var fresh = new Known("s" + named++);
    Known failed = statements.put(query.sql, fresh);
    if (failed != null) {
      message(out, 'C', fields -> text(fields.writeByte('S'), failed.name));
    }
    message(
        out,
        'P',
        fields -> {
          text(text(fields, fresh.name), query.sql).writeShort(query.values.size());
          query.values.forEach(
              value -> fields.writeInt((value instanceof Long ? PgType.INT8 : PgType.TEXT).oid));
        });
    return fresh;
  }

  private void bind(Prepared query, ByteBuf out) {
    text(text(out, ""), current.name).writeShort(1).writeShort(1).writeShort(query.values.size());
    for (Object value : query.values) {
      if (value instanceof Long whole) {
        out.writeInt(Long.BYTES).writeLong(whole);
      } else {
        byte[] bytes = value.toString().getBytes(UTF_8);
        out.writeInt(bytes.length).writeBytes(bytes);
      }
    }
    out.writeShort(1).writeShort(1);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    ByteBuf in = (ByteBuf) frame;
    switch ((char) in.getByte(0)) {
      case 'R' -> {
        if (in.getInt(1 + Integer.BYTES) == ASKS_PASSWORD) {
          String token = VarveClient.AUTHORIZATION.orElse("").replaceFirst("^Bearer ", "");
          context.writeAndFlush(message(context.alloc().buffer(), 'p', out -> text(out, token)));
        }
      }
      case 'T' -> {
        current.columns = ByteBufUtil.getBytes(in);
        response.content().writeBytes(in);
      }
      case 'D' -> response.content().writeBytes(in);
      case 'S' -> noteStatus(textsOf(in));
      case 'N' -> {
        String notice = textsOf(in).toString();
        MARKS.forEach((mark, header) -> {
          if (notice.contains("is " + mark)) {
            response.headers().set(header, "true");
          }
        });
      }
      case 'E' -> noteError(textsOf(in));
      case 'Z' -> finish(context);
      default -> {}
    }
    in.release();
  }

  private static List<String> textsOf(ByteBuf in) {
    return List.of(in.skipBytes(1 + Integer.BYTES).toString(UTF_8).split("\0", -1));
  }

  private void noteStatus(List<String> setting) {
    if (setting.getFirst().startsWith("varve.")) {
      response.headers().set("X-" + setting.getFirst().replace('.', '-'), setting.get(1));
    }
  }

  private void noteError(List<String> fields) {
    response.setStatus(
        fields.contains("C53000")
            ? HttpResponseStatus.TOO_MANY_REQUESTS
            : fields.contains("C58000")
                ? HttpResponseStatus.SERVICE_UNAVAILABLE
                : HttpResponseStatus.INTERNAL_SERVER_ERROR);
    ByteBufUtil.writeUtf8(response.content().clear(), String.join(" ", fields));
  }

  private void finish(ChannelHandlerContext context) {
    FullHttpResponse whole = response;
    response = emptyResponse();
    if (admitted) {
      context.fireChannelRead(whole);
    } else {
      admitted = true;
      context.fireChannelActive();
    }
  }

  /** Takes a RowDescription and its DataRows. */
  static byte[] jsonOf(ByteBuf in) {
    List<@Nullable PgType> types = new ArrayList<>();
    for (int left = in.skipBytes(1 + Integer.BYTES).readShort(); left > 0; left--) {
      in.skipBytes(in.bytesBefore((byte) 0) + 1 + Integer.BYTES + Short.BYTES);
      types.add(PgType.withOid(in.readInt()));
      in.skipBytes(Short.BYTES + Integer.BYTES + Short.BYTES);
    }
    var bytes = new ByteArrayOutputStream(2 * in.readableBytes());
    try (JsonGenerator json = Mappers.JSON.createGenerator(bytes)) {
      json.writeStartArray();
      while (in.isReadable()) {
        in.skipBytes(1 + Integer.BYTES + Short.BYTES);
        json.writeStartObject();
        for (int i = 0; i < types.size(); i++) {
          cell(in, types.get(i), json.writeName(Integer.toString(i)));
        }
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    return bytes.toByteArray();
  }

  private static void cell(ByteBuf in, @Nullable PgType type, JsonGenerator json) {
    int length = in.readInt();
    if (length < 0) {
      json.writeNull();
    } else if (type == PgType.INT8) {
      json.writeNumber(in.readLong());
    } else if (type == PgType.NUMERIC) {
      json.writeNumber((BigDecimal) BinaryValues.read(in.readSlice(length), PgType.NUMERIC));
    } else if (type == PgType.TIMESTAMPTZ) {
      json.writeString(Instant.ofEpochMilli(EPOCH_MILLIS + in.readLong() / 1_000).toString());
    } else {
      json.writeString(in.readCharSequence(length, UTF_8).toString());
    }
  }
}
