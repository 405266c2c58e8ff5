package io.varve.meta.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.cluster.metadata.ImageObjects;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The entries of marks that the {@link Witness} has deleted, some seconds of them in each object.
 * With those of its remaining marks, they lead from any backup to the last acknowledged commit.
 */
public record Archive(ObjectStore objects) {
  private static final String PREFIX = "meta/log/";
  private static final String STATE = "-state";

  /** Stores marks of one incarnation, oldest first, as one. */
  void add(List<Witnessed> marks) {
    List<Witnessed.Entry> entries =
        marks.stream().flatMap(each -> each.entries().stream()).toList();
    if (!entries.isEmpty()) {
      Mark last = marks.getLast().mark();
      objects.put(newKey(last.commit()), new Witnessed(last, entries).encode());
    }
  }

  /**
   * Stores the whole state at a commit. It counts once a mark carries the entry that this gives.
   */
  Witnessed.Entry addState(long commit, LogStateMachine.Image image, Path scratch) {
    String key = newKey(commit) + STATE;
    ImageObjects.write(objects, key, image::writeTo, scratch);
    return new Witnessed.Entry(Witnessed.Entry.ANY, commit, key.getBytes(UTF_8));
  }

  List<ObjectInfo> after(long commit) {
    return list(name -> name.number() > commit && !name.rest().endsWith(STATE));
  }

  /** Deletes what a backup of that commit has made needless. */
  public void deleteThrough(long commit) {
    list(name -> name.number() <= commit).forEach(object -> objects.delete(object.key()));
  }

  /** Two leaders may each store a part of what leads up to one commit. */
  private static String newKey(long lastCommit) {
    return new NumberedKey(lastCommit, "-" + UUID.randomUUID()).in(PREFIX);
  }

  private List<ObjectInfo> list(Predicate<NumberedKey> wanted) {
    return objects.list(PREFIX).stream()
        .filter(object -> {
          NumberedKey name = NumberedKey.parse(PREFIX, object.key());
          return name != null && wanted.test(name);
        })
        .toList();
  }
}
