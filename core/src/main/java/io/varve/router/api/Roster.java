package io.varve.router.api;

import io.varve.cluster.TimelineFeed;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The nodes that this router saw die. The timeline lists only live ones, but an operator is looking
 * for the others. A node that drained before it left is not missed.
 */
final class Roster {
  private static final int MAX_DEAD = 1_000;

  private final SequencedMap<String, Node> dead = new LinkedHashMap<>();
  private List<Node> live = List.of();

  static Roster following(TimelineFeed feed) {
    var roster = new Roster();
    feed.subscribe(roster::update);
    return roster;
  }

  synchronized List<Node> dead() {
    return List.copyOf(dead.values());
  }

  @SuppressWarnings(
      "ReferenceEquality") // An unchanged list is the same object, which is cheap to see.
  synchronized void update(Timeline timeline) {
    if (timeline.nodes() == live) {
      return;
    }
    Set<String> names = new HashSet<>();
    timeline.nodes().forEach(node -> names.add(node.name()));
    live.stream()
        .filter(node -> !node.draining() && !names.contains(node.name()))
        .forEach(node -> dead.put(node.name(), node));
    dead.keySet().removeAll(names);
    while (dead.size() > MAX_DEAD) {
      dead.pollFirstEntry();
    }
    live = timeline.nodes();
  }
}
