package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.known.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A router's calendar jumps back. */
class ClockSetBackTest {
  private long calendarMillis = Duration.ofDays(1).toMillis();

  private final QueryCosts costs =
      new QueryCosts(
          new Clock() {
            @Override
            public long nanos() {
              return 0;
            }

            @Override
            public long wallMillis() {
              return calendarMillis;
            }
          });

  @Test
  @KnownBug(id = "N4255", failsWith = "the period of a query after the jump")
  void aLaterQueryIsNotCountedInTheFuture() {
    run("before");
    calendarMillis -= Duration.ofHours(1).toMillis();
    run("after");

    assertThat(costs.visibleTo("after")).hasSize(1);
    assertThat(costs.visibleTo("after").getFirst().periodMillis())
        .as("the period of a query after the jump")
        .isLessThanOrEqualTo(calendarMillis);
  }

  private void run(String tenant) {
    var time = new QueryLog.Time(1, 0, 0);
    costs.add(
        new QueryCosts.Key(tenant, "t", null), new QueryCosts.Cost(1, 0, 0, time, time, 0, 0));
  }
}
