package io.varve.meta;

import io.varve.base.Clock;
import io.varve.cluster.node.Identity;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.timeline.ObjectKeys;
import org.jspecify.annotations.Nullable;

/** Storage that has been given some of a cluster's objects, and is no cluster yet. */
public final class UnfinishedCopy {
  /** Says whose files an unfinished copy has, since clusters name theirs alike. */
  public static final String ORIGIN = "meta/copy-of";

  /** Holds a standby's states until it is promoted. */
  public static final String STANDBY = "meta/standby/";

  private static final String ONLY_DATA =
      "holds a cluster's data/ but no metadata in meta/witness/. If it is being moved, start the nodes once all of it is there. If that folder is lost, start a replica that has its log, or else run `bin/varve restore`. For a new cluster, use an empty location.";

  private UnfinishedCopy() {}

  /** Why nobody may found a cluster on some storage, or null. It would delete the files there. */
  public static @Nullable String objectionTo(ObjectStore storage) {
    // A folder without meta/ takes no requests, since it may be a bare mount point.
    boolean hasLocalData =
        storage
            .localFile(ObjectKeys.of(0, 0))
            .map(file -> file.resolveSibling("").toFile().list())
            .filter(names -> names.length > 0)
            .isPresent();
    if (Identity.isNowhere(storage)) {
      return hasLocalData ? ONLY_DATA : null;
    }
    if (!new Witness(storage, Clock.SYSTEM).isBlank()) {
      return null;
    }
    if (!storage.list(STANDBY).isEmpty()) {
      return "holds a standby. To make it a cluster, run `bin/varve promote` on it, and then start the nodes.";
    }
    if (storage.has(ORIGIN)) {
      return "holds an unfinished copy of a cluster. Let `bin/varve restore --to` end, or run it again, and then start the nodes.";
    }
    // A cluster that has begun meanwhile leaves a mark before any file.
    return storage.list(ObjectKeys.PREFIX).isEmpty()
            || !new Witness(storage, Clock.SYSTEM).isBlank()
        ? null
        : ONLY_DATA;
  }
}
