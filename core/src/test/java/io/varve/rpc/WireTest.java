package io.varve.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

final class WireTest {
  private final ByteBuf buffer = Unpooled.buffer();

  @Test
  void valuesComeBackAsTheyWent() {
    long[] longs = {0, 1, -1, 127, 128, Long.MAX_VALUE, Long.MIN_VALUE};
    int[] ints = {0, -1, 16_384, Integer.MAX_VALUE, Integer.MIN_VALUE};
    Wire.writeLongs(buffer, longs);
    Wire.writeInts(buffer, ints);
    Wire.writeString(buffer, "naïve 😀");
    Codec.of(String.class).write("embedded", buffer);
    for (long value : longs) {
      Wire.writeSignedVarLong(buffer, value);
    }

    assertThat(Wire.readLongs(buffer)).isEqualTo(longs);
    assertThat(Wire.readInts(buffer)).isEqualTo(ints);
    assertThat(Wire.readString(buffer)).isEqualTo("naïve 😀");
    assertThat(Codec.of(String.class).read(buffer)).isEqualTo("embedded");
    for (long value : longs) {
      assertThat(Wire.readSignedVarLong(buffer)).isEqualTo(value);
    }
    assertThat(buffer.isReadable()).isFalse();
  }

  @Test
  void aLengthBeyondTheMessageAllocatesNothing() {
    Wire.writeVarInt(buffer, Integer.MAX_VALUE);

    assertThatThrownBy(() -> Wire.readLongs(buffer)).hasMessageContaining("0 bytes left");
  }
}
