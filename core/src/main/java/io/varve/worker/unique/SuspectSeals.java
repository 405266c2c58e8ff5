package io.varve.worker.unique;

import io.varve.base.Suspects;
import io.varve.timeline.Inbox;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table's seals among a worker's {@link Suspects}. An inbox is sealed in order, so a seal that
 * waits stops its table. Appends under which a heap has filled are therefore first tried alone.
 */
record SuspectSeals(Suspects suspects, long table) {
  private static final String ALONE = ",alone";

  /** Whether the appends must be sealed one commit at a time. */
  boolean includeAny(List<Inbox.Append> appends) {
    return suspects.knowsAny()
        && Stream.concat(namesOf(appends, false), namesOf(appends, true))
            .anyMatch(name -> filledHeapOf(name) != null);
  }

  /** Why even that must not be tried, or null. */
  @Nullable String whyNotAlone(List<Inbox.Append> appends) {
    String node =
        namesOf(appends, true)
            .map(this::filledHeapOf)
            .filter(each -> each != null)
            .findFirst()
            .orElse(null);
    return node == null
        ? null
        : "The heap of %s filled while it sealed commit %d by itself. That is tried again within %d minutes: give workers more memory"
            .formatted(node, appends.getFirst().commit(), Suspects.BLAMED_FOR.toMinutes());
  }

  Stream<String> namesOf(List<Inbox.Append> appends, boolean alone) {
    return appends.stream()
        .map(each -> "seal:table=" + table + ",commit=" + each.commit() + (alone ? ALONE : ""));
  }

  private @Nullable String filledHeapOf(String name) {
    String victim = suspects.victimOf(name);
    return victim != null ? victim : suspects.warnersOf(name).stream().findFirst().orElse(null);
  }
}
