package io.varve.meta;

import static java.util.stream.Collectors.toSet;

import io.varve.base.Loop;
import io.varve.timeline.Condemned;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's counts of references only propose what to delete. An object goes once {@link
 * NeededFile} has found no need for it either, and no command can name it after that.
 */
final class Clearance {
  private static final Logger LOG = LoggerFactory.getLogger(Clearance.class);

  /** A check goes through the whole catalog, so it takes so many further objects along. */
  private static final int KEYS_AHEAD = 100_000;

  /** Keeps the checks of a large catalog to a tenth of a core. */
  private static final int PAUSE_PER_CHECK = 9;

  private final Supplier<CatalogImage> catalog;
  private final Supplier<List<CatalogImage>> backups;
  private final Loop loop;
  private Set<Condemned> cleared = Set.of();
  private long restedNanos;

  Clearance(Supplier<CatalogImage> catalog, Supplier<List<CatalogImage>> backups, Loop loop) {
    this.catalog = catalog;
    this.backups = backups;
    this.loop = loop;
    restedNanos = loop.nanos();
  }

  boolean hasRested() {
    return loop.nanos() - restedNanos >= 0;
  }

  /** Those of some consecutive condemned objects that must stay, by their keys. */
  Map<String, NeededFile> neededOf(List<Condemned> files) {
    if (cleared.containsAll(files)) {
      return Map.of();
    }
    long start = loop.nanos();
    CatalogImage image = catalog.get();
    Set<Condemned> checked = new HashSet<>(files);
    checked.addAll(image.condemnedAfter(files.getLast().number(), KEYS_AHEAD));
    List<Long> pinned = image.backups();
    Map<String, NeededFile> needed =
        NeededFile.among(
            checked.stream().map(Condemned::key).collect(toSet()),
            image,
            backups.get().stream()
                .filter(each -> pinned.contains(each.timeline().commit()))
                .toList());
    if (!needed.isEmpty()) {
      LOG.error("The catalog has condemned {} objects that are still needed", needed.size());
    }
    checked.removeIf(each -> needed.containsKey(each.key()));
    cleared = checked;
    restedNanos = loop.nanos() + PAUSE_PER_CHECK * (loop.nanos() - start);
    return needed;
  }
}
