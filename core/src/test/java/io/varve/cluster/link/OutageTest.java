package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageTest {
  private final VirtualLoop loop = new VirtualLoop();
  private final Outage outage = new Outage(loop);
  private final List<String> log = new ArrayList<>();

  private void failFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      outage.failed(length -> log.add("down " + length));
      loop.run(1000);
    }
    outage.ended(length -> log.add("back " + length));
  }

  @Test
  void shortOutagesAreSilentAndALongOneTakesAFewLines() {
    failFor(15);
    failFor(15);
    assertThat(log).isEmpty();
    failFor(400);
    failFor(1);
    assertThat(log).containsExactly("down 20", "down 320", "back 400");
  }
}
