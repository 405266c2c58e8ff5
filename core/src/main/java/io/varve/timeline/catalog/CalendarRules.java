package io.varve.timeline.catalog;

import io.varve.timeline.Archives;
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

  /** A jump that was believed counts against the tolerance for this many times its length. */
  private static final long MEMORY_OF_JUMPS = 144;

  private final State state;

  CalendarRules(State state) {
    this.state = state;
  }

  /** Follows the leader's calendar, once the lease clock has advanced by a step. */
  void advance(long step) {
    state.trustedMillis += step;
    if (nothingExpires()) {
      trust(0);
    } else if (agrees(state.trustedMillis)) {
      // Small jumps ahead add up, and one back makes up for them.
      long jump = state.rules.since(Rules.V3) ? state.wallMillis - state.trustedMillis : 0;
      long remembered = Math.max(0, state.jumpsForgottenAt - state.now) + jump * MEMORY_OF_JUMPS;
      if (remembered <= TOLERANCE_MILLIS * MEMORY_OF_JUMPS) {
        trust(remembered > 0 ? state.now + remembered : 0);
      }
    }
  }

  /** A clock that runs fast makes no jump, so only a second one can show it. */
  void holdTo(long storageMillis) {
    if (state.rules.since(Rules.V3) && storageMillis != 0) {
      // The trusted time has followed a fast clock, which has now been set right.
      if (state.leadOverStorage > TOLERANCE_MILLIS
          && storageMillis >= state.storageMillis
          && agrees(storageMillis)
          && state.trustedMillis > state.wallMillis) {
        trust(0);
      }
      state.storageMillis = storageMillis;
    }
    if (state.storageMillis != 0) {
      state.leadOverStorage = nothingExpires() ? 0 : state.wallMillis - state.storageMillis;
    }
  }

  private void trust(long jumpsForgottenAt) {
    state.trustedMillis = state.wallMillis;
    state.jumpsForgottenAt = jumpsForgottenAt;
  }

  /** Takes the leader's word, if the clock of the node that took the request bears it out. */
  Outcome accept(long witnessMillis) {
    if (!agrees(witnessMillis)) {
      throw Refusal.conflict(
          "The metadata leader's clock says %s, and this router's says %s. Set them right first."
              .formatted(
                  Instant.ofEpochMilli(state.wallMillis), Instant.ofEpochMilli(witnessMillis)));
    }
    trust(0);
    return state.done();
  }

  private boolean agrees(long millis) {
    return Math.abs(state.wallMillis - millis) <= TOLERANCE_MILLIS;
  }

  private boolean nothingExpires() {
    return state.tables.stream()
        .allMatch(table ->
            table.schema().retention() == null
                && new Archives(table.schema()).projections().isEmpty());
  }
}
