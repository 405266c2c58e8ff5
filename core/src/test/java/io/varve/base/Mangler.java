package io.varve.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;

/** Damages good bytes in many ways. A decoder must read each or refuse it, and stay small. */
public final class Mangler {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 3_000);
  private static final long MAX_ALLOCATED_BYTES = 16 << 20;
  private static final int[] EDGES = {
    0, -1, 1, 127, 255, 1 << 16, 1 << 24, 1 << 28, Integer.MAX_VALUE, Integer.MIN_VALUE
  };
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Mangler() {}

  public static byte[] bytesOf(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    return ByteBufUtil.getBytes(out);
  }

  /** Returns how many of the damaged copies were refused. */
  public static int assertSurvives(byte[] good, Consumer<byte[]> decoder) {
    decoder.accept(good.clone());
    Random random = new Random(good.length);
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bad = mangled(good, random);
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(bad);
      } catch (VarveException refusal) {
        assertThat(refusal.code())
            .as("round %d: %s", round, refusal)
            .isNotEqualTo(ErrorCode.INTERNAL);
        refused++;
      }
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
          .as("bytes allocated in round %d", round)
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
    assertThat(refused).isPositive();
    return refused;
  }

  private static byte[] mangled(byte[] good, Random random) {
    byte[] bad = good.clone();
    for (int left = 1 + random.nextInt(3); left > 0 && bad.length > Integer.BYTES; left--) {
      int at = random.nextInt(bad.length - Integer.BYTES + 1);
      int edge = EDGES[random.nextInt(EDGES.length)];
      switch (random.nextInt(6)) {
        case 0 -> bad = Arrays.copyOf(bad, at);
        case 1 -> bad[random.nextInt(bad.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        case 2 -> bad[at] = (byte) edge;
        case 3 -> Unpooled.wrappedBuffer(bad).setInt(at, edge);
        case 4 -> Unpooled.wrappedBuffer(bad).setIntLE(at, edge);
        default -> System.arraycopy(bad, at + 1, bad, at, bad.length - at - 1);
      }
    }
    return Arrays.equals(bad, good) ? mangled(good, random) : bad;
  }
}
