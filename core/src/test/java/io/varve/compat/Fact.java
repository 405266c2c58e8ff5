package io.varve.compat;

import io.varve.base.Since;
import java.lang.reflect.AnnotatedElement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One thing about a message that a node of another release relies on.
 *
 * @param line as it is frozen
 * @param owner the line of what it is part of, or null if the other release need not know of it
 * @param since the protocol that it is marked with, or 0
 * @param obstacle why it cannot be added to a frozen owner even so
 */
record Fact(String line, @Nullable String owner, int since, @Nullable String obstacle) {
  Fact(String line) {
    this(line, null, 0, null);
  }

  Fact(String line, @Nullable String owner, AnnotatedElement element, @Nullable String obstacle) {
    this(
        line,
        owner,
        element.isAnnotationPresent(Since.class) ? element.getAnnotation(Since.class).value() : 0,
        obstacle);
  }

  static Set<String> linesOf(Collection<Fact> facts) {
    return new TreeSet<>(facts.stream().map(Fact::line).toList());
  }

  /** What keeps code with these facts from working beside the release that froze those lines. */
  static List<String> breaks(Set<String> frozen, int frozenProtocol, Collection<Fact> facts) {
    Set<String> kept = linesOf(facts);
    List<String> breaks = new ArrayList<>();
    frozen.stream()
        .filter(line -> !kept.contains(line))
        .forEach(line -> breaks.add("Changed or gone: " + line));
    for (Fact fact : facts) {
      if (frozen.contains(fact.line) || fact.owner == null || !frozen.contains(fact.owner)) {
        continue;
      }
      if (fact.obstacle != null) {
        breaks.add("New, but " + fact.obstacle + ": " + fact.line);
      } else if (fact.since <= frozenProtocol) {
        breaks.add("New, so it needs @Since(%d): %s".formatted(frozenProtocol + 1, fact.line));
      }
    }
    return breaks;
  }
}
