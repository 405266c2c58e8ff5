package io.varve.meta;

import io.varve.meta.log.Witnessed;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import java.util.Map;

/** Applies log entries to a backup, as the replicas once did. */
public final class Replay {
  private Replay() {}

  /**
   * Goes on until an entry is missing, or is of a later release.
   *
   * @param entries by the commit that each starts from
   */
  public static CatalogImage onto(CatalogImage backup, Map<Long, Witnessed.Entry> entries) {
    Catalog catalog = new Catalog(backup);
    for (Witnessed.Entry next; (next = entries.get(catalog.timeline().commit())) != null; ) {
      LogEntry entry = LogEntry.decode(next.bytes());
      if (entry == null) {
        break;
      }
      catalog.apply(
          entry.rules(),
          entry.wallMillis(),
          entry.commands().stream().map(CatalogMachine::decode).toList());
    }
    return catalog.image();
  }
}
