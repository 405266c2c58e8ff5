package io.varve.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import io.varve.audit.Saboteur.Fault;
import io.varve.audit.Watch.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Plays faults in episodes, each from a healthy cluster until it is healthy again. With faults at
 * random times, almost any failed query would have an excuse.
 */
final class Episodes {
  /** One that has ended. */
  record Episode(Span span, List<Fault> faults, boolean recovered) {}

  final Saboteur saboteur;
  final Watch watch;
  private final Supplier<Condition> served;
  private final List<Episode> played = new ArrayList<>();

  /** {@code served} is called at each repair, for what the clients must then come to see. */
  Episodes(Saboteur saboteur, Watch watch, Supplier<Condition> served) {
    this.saboteur = saboteur;
    this.watch = watch;
    this.served = served;
  }

  /** The action makes some faults, and undoes them. */
  Episode play(Trouble trouble, String name, Runnable action) {
    long start = Tasks.now();
    long repaired;
    boolean recovered;
    Span span;
    try {
      action.run();
      repaired = Tasks.now();
      recovered = watch.expectHealth("after " + name, served.get());
    } finally {
      span = new Span(trouble, name, start, Tasks.now());
      watch.history.spans.add(span);
    }
    played.add(new Episode(span, saboteur.takeFaults(), recovered));
    Tasks.say(
        "%s %s, %.1f s, %s %.1f s later"
            .formatted(
                name,
                played.getLast().faults,
                (repaired - start) / 1000.0,
                recovered ? "healthy" : "still unwell",
                (span.to() - repaired) / 1000.0));
    return played.getLast();
  }

  /** Records a part of an episode. */
  void span(Trouble trouble, String name, Runnable body) {
    long from = Tasks.now();
    try {
      body.run();
    } finally {
      watch.history.spans.add(new Span(trouble, name, from, Tasks.now()));
    }
  }

  List<Fault> faults() {
    return played.stream().flatMap(episode -> episode.faults.stream()).toList();
  }

  String summary() {
    return "faults %d in %d episodes: %s"
        .formatted(
            faults().size(),
            played.size(),
            faults().stream().collect(groupingBy(Fault::action, TreeMap::new, counting())));
  }
}
