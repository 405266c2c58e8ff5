package io.varve.bench.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;

/** A client that sends the Postgres protocol's messages as it is told, right or wrong. */
final class PostgresWire implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;

  PostgresWire(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  static PostgresWire admitted(int port, String token) throws IOException {
    var wire = new PostgresWire(port);
    byte[] startup = message('?', 3 << 16, "user", "me", "");
    wire.send(Arrays.copyOfRange(startup, 1, startup.length), message('p', token));
    assertThat(wire.replies()).endsWith("Z");
    return wire;
  }

  /** Takes strings, integers, shorts and characters. */
  static byte[] message(char type, Object... fields) {
    ByteBuf out = Unpooled.buffer().writeByte(type).writeInt(0);
    for (Object field : fields) {
      switch (field) {
        case Integer number -> out.writeInt(number);
        case Short number -> out.writeShort(number);
        case Character letter -> out.writeByte(letter);
        default -> out.writeBytes((field + "\0").getBytes(UTF_8));
      }
    }
    return ByteBufUtil.getBytes(out.setInt(1, out.readableBytes() - 1));
  }

  void send(byte[]... messages) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(messages)));
  }

  /** Their types up to ReadyForQuery, with each error's code. A full stop stands for a close. */
  String replies() throws IOException {
    var types = new StringBuilder();
    for (int type = 0; type != 'Z'; ) {
      type = in.read();
      if (type < 0) {
        return types + ".";
      }
      String body = new String(in.readNBytes(in.readInt() - Integer.BYTES), UTF_8);
      types.append((char) type);
      if (type == 'E') {
        types.append(body.replaceFirst("(?s).*?\0C(.{5}).*", "($1)"));
      }
    }
    return types.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
