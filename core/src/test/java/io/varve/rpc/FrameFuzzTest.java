package io.varve.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.varve.base.ErrorCode;
import io.varve.base.Mangler;
import io.varve.base.VarveException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FrameFuzzTest {
  record Sample(String name, List<Long> numbers, byte[] bytes) {}

  private static final Codec<Sample> CODEC = Codec.of(Sample.class);

  @Test
  void aDamagedStreamOfRepliesIsReadOrRefused() {
    byte[] good =
        Mangler.bytesOf(out -> {
          for (ByteBuf frame :
              List.of(
                  Frames.reply(1, CODEC, new Sample("a", List.of(1L, 1L << 40), new byte[40])),
                  Frames.failure(2, VarveException.badInput("no")))) {
            out.writeBytes(frame);
            frame.release();
          }
        });
    Mangler.assertSurvives(good, FrameFuzzTest::receive);
  }

  private static void receive(byte[] bytes) {
    List<ErrorCode> failures = new ArrayList<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new FrameHandler() {
              @Override
              void onFrame(long id, ByteBuf frame) {
                try {
                  Frames.readReply(frame, CODEC);
                } catch (VarveException failure) {
                  failures.add(failure.code());
                }
              }
            });
    try {
      channel.writeInbound(Unpooled.buffer().writeBytes(bytes));
      channel.finishAndReleaseAll();
    } catch (DecoderException broken) {
      assertThat(broken).hasMessageContaining("a frame of");
      failures.add(ErrorCode.DAMAGED);
    }
    if (failures.contains(ErrorCode.DAMAGED)) {
      throw new VarveException(ErrorCode.DAMAGED, "refused");
    }
  }
}
