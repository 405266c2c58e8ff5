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
  void stalledHeadsLeaveRoomForATokenBehindCookies() {
    var strangers = new Strangers(new Shares(1 << 20));
    var stalled = new EmbeddedChannel(strangers.new Meter());
    var browser = new EmbeddedChannel(strangers.new Meter());
    String head =
        "GET / HTTP/1.1\r\nCookie: " + "x".repeat(3_000) + "\r\nAuthorization: Bearer t\r\n\r\n";

    stalled.writeInbound(Unpooled.copiedBuffer("a:b\r\n".repeat(200), US_ASCII));
    browser.writeInbound(Unpooled.copiedBuffer(head, US_ASCII));

    assertThat(stalled.isOpen()).isFalse();
    boolean served = browser.isOpen();
    stalled.finishAndReleaseAll();
    browser.finishAndReleaseAll();
    assertThat(served).as("the browser is served").isTrue();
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
