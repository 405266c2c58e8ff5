package io.varve.cluster.link;

import io.varve.base.Suspects.Suspect;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What follows from one look at a node's suspects.
 *
 * @param alarming the queries and jobs under which the heap has grown since the last look
 * @param toBlame if the heap runs out now
 * @param filling the routine work that other nodes should be warned of
 */
record Suspicion(List<Suspect> alarming, Set<Suspect> toBlame, Set<Suspect> filling) {
  static final Suspicion NONE = new Suspicion(List.of(), Set.of(), Set.of());

  /**
   * Routine work is always about, and mostly younger than a query or job beside it. So it has a
   * {@link HeapGrowth} of its own, and never takes their blame.
   */
  static Suspicion of(Set<Suspect> running, HeapGrowth underOthers, HeapGrowth underRoutine) {
    Set<Suspect> routine = running.stream().filter(Suspect::routine).collect(Collectors.toSet());
    Set<Suspect> others =
        running.stream().filter(each -> !each.routine()).collect(Collectors.toSet());
    List<Suspect> alarming = underOthers.alarming(others);
    var _ = underRoutine.alarming(routine);
    if (!others.isEmpty()) {
      return new Suspicion(alarming, underOthers.likeliest().map(Set::of).orElse(others), Set.of());
    }
    Set<Suspect> filling = underRoutine.alarmed();
    return new Suspicion(alarming, filling.isEmpty() ? routine : filling, filling);
  }

  static List<String> namesOf(Set<Suspect> suspects) {
    return suspects.stream().flatMap(each -> each.names().stream()).distinct().sorted().toList();
  }
}
