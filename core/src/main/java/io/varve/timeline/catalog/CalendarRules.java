package io.varve.timeline.catalog;

import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.time.Instant;

/**
 * The time that retention goes by. Dropping rows can't be undone, and to the catalog a leader whose
 * calendar has jumped ahead looks just like the end of a long outage. So it believes neither: it
 * goes on counting from the time that it trusted, until an operator accepts the new one.
 */
final class CalendarRules {
  /** Clocks differ by this much, and restarts take this long, without anyone being asked. */
  static final long TOLERANCE_MILLIS = Duration.ofMinutes(10).toMillis();

  private final State state;

  CalendarRules(State state) {
    this.state = state;
  }

  /** Follows the leader's calendar, once the lease clock has advanced by a step. */
  void advance(long step) {
    state.trustedMillis += step;
    if (agrees(state.trustedMillis) || nothingExpires()) {
      state.trustedMillis = state.wallMillis;
    }
  }

  /** Takes the leader's word, if the clock of the node that took the request bears it out. */
  Outcome accept(long witnessMillis) {
    if (!agrees(witnessMillis)) {
      throw Refusal.conflict(
          "The metadata leader's clock says %s, and this router's says %s. Set them right first."
              .formatted(
                  Instant.ofEpochMilli(state.wallMillis), Instant.ofEpochMilli(witnessMillis)));
    }
    state.trustedMillis = state.wallMillis;
    return state.done();
  }

  private boolean agrees(long millis) {
    return Math.abs(state.wallMillis - millis) <= TOLERANCE_MILLIS;
  }

  private boolean nothingExpires() {
    return state.tables.stream().allMatch(table -> table.schema().retention() == null);
  }
}
