package io.varve.meta;

import io.varve.base.Clock;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.timeline.ObjectKeys;
import org.jspecify.annotations.Nullable;

/** Storage that has been given some of a cluster's objects, and is no cluster yet. */
public final class UnfinishedCopy {
  /** Says whose files an unfinished copy has, since clusters name theirs alike. */
  public static final String ORIGIN = "meta/copy-of";

  private UnfinishedCopy() {}

  /** Why nobody may found a cluster on some storage, or null. It would delete the files there. */
  public static @Nullable String objectionTo(ObjectStore storage) {
    if (!new Witness(storage, Clock.SYSTEM).isBlank()) {
      return null;
    }
    if (storage.has(ORIGIN)) {
      return "holds an unfinished copy of a cluster. Let `bin/varve restore --to` end, or run it again, and then start the nodes.";
    }
    // A cluster that has begun meanwhile leaves a mark before any file.
    return storage.list(ObjectKeys.PREFIX).isEmpty()
            || !new Witness(storage, Clock.SYSTEM).isBlank()
        ? null
        : "holds a cluster's data/ but no metadata in meta/witness/. If it is being moved, start the nodes once all of it is there. If that folder is lost, start a replica that has its log, or else run `bin/varve restore`. For a new cluster, use an empty location.";
  }
}
