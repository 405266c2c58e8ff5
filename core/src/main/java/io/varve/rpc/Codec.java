package io.varve.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.varve.base.Mappers;
import java.io.OutputStream;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** How a value crosses the wire. Values are never null. */
public interface Codec<T> {
  void write(T value, ByteBuf out);

  /** Reads what {@link #write} wrote. The buffer is freed afterwards, so copy what you keep. */
  T read(ByteBuf in);

  /** The codec for a version of the protocol. */
  default Codec<T> at(int protocol) {
    return this;
  }

  /** This codec, but with another layout between nodes that both speak that version or a later. */
  default Codec<T> changedIn(int version, Codec<T> later) {
    Codec<T> earlier = this;
    return new Codec<>() {
      @Override
      public void write(T value, ByteBuf out) {
        earlier.write(value, out);
      }

      @Override
      public T read(ByteBuf in) {
        return earlier.read(in);
      }

      @Override
      public Codec<T> at(int protocol) {
        return (protocol >= version ? later : earlier).at(protocol);
      }
    };
  }

  /** A record as length-prefixed Smile, so it may be embedded in a hand-packed message. */
  static <T> Codec<T> of(Class<T> type) {
    return of(
        (value, out) -> {
          int start = out.writerIndex();
          OutputStream stream = new ByteBufOutputStream(out.writeInt(0));
          Mappers.BINARY.writerFor(type).writeValue(stream, value);
          out.setInt(start, out.writerIndex() - start - Integer.BYTES);
        },
        in -> Mappers.BINARY.readValue(Wire.readBytes(in, in.readInt()), type));
  }

  static <T> Codec<T> of(BiConsumer<T, ByteBuf> writer, Function<ByteBuf, T> reader) {
    return new Codec<>() {
      @Override
      public void write(T value, ByteBuf out) {
        writer.accept(value, out);
      }

      @Override
      public T read(ByteBuf in) {
        return Wire.decoding(() -> reader.apply(in));
      }
    };
  }
}
