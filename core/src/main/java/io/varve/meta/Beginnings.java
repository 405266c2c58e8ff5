package io.varve.meta;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.ImageObjects;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.timeline.Job;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import java.nio.file.Path;
import java.util.List;

/**
 * The states that incarnations begin with. Each restore stores its own under a name that it draws,
 * and only the one that the witness names counts. It is stored twice, since until a replica's first
 * snapshot its whole log is of no use without it.
 */
public record Beginnings(ObjectStore objects) {
  private static final String PREFIX = "meta/incarnations/";

  /** The state that a mark's incarnation began with, from any copy that is whole. */
  public CatalogImage read(Mark mark) {
    if (mark.incarnation() == 0) {
      return new Catalog().image();
    }
    List<String> copies = keysOf(mark);
    try {
      return ImageObjects.read(objects, copies.getFirst());
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED || copies.size() == 1) {
        throw e;
      }
      return ImageObjects.read(objects, copies.getLast());
    }
  }

  /** Fails with {@code DAMAGED} unless every copy is whole. */
  public void check(Mark mark) {
    if (mark.incarnation() > 0) {
      keysOf(mark).forEach(key -> ImageObjects.read(objects, key));
    }
  }

  /** The state that the witness's current incarnation began with, which must be this one. */
  CatalogImage read(long incarnation) {
    Mark last = incarnation == 0 ? Mark.NEW_CLUSTER : new Witness(objects, Clock.SYSTEM).read();
    if (last.incarnation() != incarnation) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Metadata has been restored meanwhile");
    }
    return read(last);
  }

  /** Stores the state that a mark is to name. */
  public void write(Mark open, CatalogImage image, Path scratch) {
    keysOf(open).forEach(key -> ImageObjects.write(objects, key, image::writeTo, scratch));
  }

  /**
   * Blanks in the current beginning what an erasure has blanked since. A replica that replays its
   * log from there has the same state as the others once it reaches the erasure.
   */
  void redact(Job erasure, Path scratch) {
    Mark last = new Witness(objects, Clock.SYSTEM).read();
    if (last.incarnation() > 0) {
      CatalogImage beginning = read(last);
      if (beginning.timeline().commit() < erasure.commit()) {
        write(last, beginning.redacted(erasure.spec().table()), scratch);
      }
    }
  }

  public void delete(Mark open) {
    keysOf(open).forEach(objects::delete);
  }

  /** Deletes those that can never count, given a mark that the witness has taken. */
  public void deleteRivalsOf(Mark open) {
    for (ObjectStore.ObjectInfo stored : objects.list(PREFIX)) {
      NumberedKey name = NumberedKey.parse(PREFIX, stored.key());
      if (name != null
          && name.number() <= open.incarnation()
          && !keysOf(open).contains(stored.key())) {
        objects.delete(stored.key());
      }
    }
  }

  /** Releases up to 0.2.0 drew no name, and stored one copy. */
  private static List<String> keysOf(Mark mark) {
    String key = new NumberedKey(mark.incarnation()).in(PREFIX);
    String named = key + "-" + mark.beginning();
    return mark.beginning().isEmpty() ? List.of(key) : List.of(named + "-1", named + "-2");
  }
}
