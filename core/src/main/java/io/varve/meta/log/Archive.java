package io.varve.meta.log;

import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.util.List;
import java.util.UUID;

/**
 * The entries of marks that the {@link Witness} has deleted, some seconds of them in each object.
 * With those of its remaining marks, they lead from any backup to the last acknowledged commit.
 */
public record Archive(ObjectStore objects) {
  private static final String PREFIX = "meta/log/";
  private static final int DIGITS = 19;

  /** Stores marks of one incarnation, oldest first, as one. */
  void add(List<Witnessed> marks) {
    List<Witnessed.Entry> entries =
        marks.stream().flatMap(each -> each.entries().stream()).toList();
    if (!entries.isEmpty()) {
      Mark last = marks.getLast().mark();
      // Two leaders may each store a part of what leads up to one commit.
      objects.put(
          PREFIX + "%019d-%s".formatted(last.commit(), UUID.randomUUID()),
          new Witnessed(last, entries).encode());
    }
  }

  List<ObjectInfo> after(long commit) {
    return objects.list(PREFIX).stream().filter(object -> lastCommitIn(object) > commit).toList();
  }

  /** Deletes what a backup of that commit has made needless. */
  public void deleteThrough(long commit) {
    objects.list(PREFIX).stream()
        .filter(object -> lastCommitIn(object) <= commit)
        .forEach(object -> objects.delete(object.key()));
  }

  private static long lastCommitIn(ObjectInfo object) {
    return Long.parseLong(object.key(), PREFIX.length(), PREFIX.length() + DIGITS, 10);
  }
}
