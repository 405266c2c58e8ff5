package io.varve.cluster.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a process whether the addresses in its object storage are those of its own cluster. A plain
 * copy has the original's id and names the original's nodes, but it lies elsewhere or has other
 * replicas. So nodes that the leader has admitted leave a note for each pair of the storage's
 * location and a replica's address, as their settings spell them. All methods block. See
 * journal/copies-of-storage.md.
 */
public final class Home {
  private static final Logger LOG = LoggerFactory.getLogger(Home.class);
  private static final String PREFIX = "meta/homes/";

  private final ObjectStore objects;
  private final List<String> own;
  private final AtomicBoolean warned = new AtomicBoolean();
  private volatile boolean proven;
  private volatile boolean noted;

  Home(ObjectStore objects, String location, Collection<String> replicas) {
    this.objects = objects;
    own =
        replicas.stream()
            .map(replica -> UUID.nameUUIDFromBytes((location + "\n" + replica).getBytes(UTF_8)))
            .map(name -> PREFIX + name)
            .toList();
  }

  /** Storage without notes is from before 0.6.0, and can't tell. */
  public boolean isHere() {
    if (proven) {
      return true;
    }
    List<String> notes = notes();
    boolean here = notes.isEmpty() || !Collections.disjoint(notes, own);
    if (!here && !warned.getAndSet(true)) {
      LOG.warn(
          "No cluster has run with these objects and meta settings, so the storage may be a copy, and the nodes that it names are left alone. To make a cluster of a copy, run `bin/varve restore` on it.");
    }
    return here;
  }

  /** Takes the storage for the cluster's own, as a leader has shown it to be. Cheap to repeat. */
  public void note() {
    proven = true;
    if (!noted) {
      List<String> notes = notes();
      own.stream()
          .filter(key -> !notes.contains(key))
          .forEach(key -> objects.put(key, new byte[] {1}));
      noted = true;
    }
  }

  /** The same for a copy that has become a cluster, and so is a stranger at its earlier places. */
  void takeOver() {
    List<String> earlier = notes();
    note();
    earlier.stream().filter(key -> !own.contains(key)).forEach(objects::delete);
  }

  private List<String> notes() {
    return objects.list(PREFIX).stream().map(ObjectInfo::key).toList();
  }
}
