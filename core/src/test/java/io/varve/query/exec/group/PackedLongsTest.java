package io.varve.query.exec.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PackedLongsTest {
  @Test
  void valuesOfEverySpreadComeBack() {
    Random random = new Random(1);
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long base : new long[] {0, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()}) {
        int bits = shift;
        long[] values = random.longs(random.nextInt(20)).map(v -> base + (v >>> bits)).toArray();
        ByteBuf bytes = Unpooled.buffer();
        PackedLongs.write(values, values.length, bytes);

        assertThat(PackedLongs.read(bytes, values.length)).isEqualTo(values);
        assertThat(bytes.readableBytes()).isZero();
      }
    }
  }
}
