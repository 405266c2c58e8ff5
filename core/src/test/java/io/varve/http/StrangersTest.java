package io.varve.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class StrangersTest {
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
