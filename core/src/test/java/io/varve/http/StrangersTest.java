package io.varve.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class StrangersTest {
  @Test
  void inputPastTheShareNeverReachesTheDecoder() {
    var channel = new EmbeddedChannel(new Strangers(new Shares(1 << 20)).new Meter());

    channel.writeInbound(Unpooled.copiedBuffer("a:b\r\n".repeat(6_000), US_ASCII));

    assertThat(channel.isOpen()).isFalse();
    assertThat(
            channel.inboundMessages().stream().mapToInt(it -> ((ByteBuf) it).readableBytes()).sum())
        .isBetween(1, 2_000);
    channel.releaseInbound();
  }

  @Test
  void theOldestConnectionWithoutATokenGivesUpItsPlace() {
    var strangers = new Strangers(new Shares(1 << 20));
    var known = new EmbeddedChannel(strangers.new Meter());
    var older = new EmbeddedChannel(strangers.new Meter());
    var newer = new EmbeddedChannel(strangers.new Meter());
    known.pipeline().remove(Strangers.Meter.class);

    assertThat(strangers.closeOldest()).isTrue();
    assertThat(older.isOpen()).isFalse();
    assertThat(newer.isOpen()).isTrue();

    newer.finishAndReleaseAll();
    assertThat(strangers.closeOldest()).isFalse();
    assertThat(known.isOpen()).isTrue();
  }
}
