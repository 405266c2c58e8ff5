package io.varve.meta.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.cluster.metadata.ImageObjects;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The entries of marks that the {@link Witness} has deleted, some seconds of them in each object.
 * With those of its remaining marks, they lead from any backup to the last acknowledged commit.
 */
public record Archive(ObjectStore objects) {
  private static final String PREFIX = "meta/log/";
  private static final String STATE = "-state";

  /** A leader deletes a mark much sooner than this after it has written the next. */
  private static final Duration OVERDUE = Witness.KEEP.multipliedBy(12);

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

  /** Whether an entry up to a commit may be stored, here or in a mark that will come here. */
  public boolean reachesBackTo(long commit) {
    Chain chain = new Chain(objects);
    // The marks come first, since each is archived before it is deleted.
    return chain.readAll(chain.list()).stream().anyMatch(mark -> reachesBackTo(mark, commit))
        || !list(name -> name.number() < commit).isEmpty()
        || chain.readEach(after(commit - 1)).stream()
            .anyMatch(read -> read.isEmpty() || reachesBackTo(read.get(), commit));
  }

  private static boolean reachesBackTo(Witnessed stored, long commit) {
    return stored.entries().stream()
        .anyMatch(entry -> entry.before() != Witnessed.Entry.ANY && entry.before() < commit);
  }

  /** As {@link #deleteThrough}, and takes those entries out of objects that have later ones too. */
  public void cutThrough(long commit) {
    deleteThrough(commit);
    deleteLateMarks(commit);
    List<ObjectInfo> later = after(commit);
    Iterator<Optional<Witnessed>> read = new Chain(objects).readEach(later).iterator();
    for (ObjectInfo object : later) {
      read.next()
          .filter(stored -> reachesBackTo(stored, commit))
          .map(stored ->
              new Witnessed(
                  stored.mark(),
                  stored.entries().stream().filter(entry -> entry.after() > commit).toList()))
          .ifPresent(rest -> {
            // Readers go by the size that they have listed, so the rest gets a name of its own.
            add(List.of(rest));
            objects.delete(object.key());
          });
    }
  }

  /** A request that was delayed may store a mark again, which its leader has long since deleted. */
  private void deleteLateMarks(long commit) {
    Chain chain = new Chain(objects);
    List<ObjectInfo> marks = chain.list();
    List<Optional<Witnessed>> read = chain.readEach(marks);
    for (int i = 0; i + 1 < marks.size(); i++) {
      long number = Chain.numberOf(marks.get(i));
      ObjectInfo next = marks.get(i + 1);
      boolean overdue =
          Chain.numberOf(next) > number + 1
              || next.modified().plus(OVERDUE).isBefore(marks.getLast().modified());
      Mark mark = read.get(i).map(Witnessed::mark).orElse(null);
      if (overdue && mark != null && mark.kind() == Mark.Kind.PROGRESS && mark.commit() <= commit) {
        chain.delete(List.of(number));
      }
    }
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
