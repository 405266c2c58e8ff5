package io.varve.cluster.api;

import io.varve.base.Mappers;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import java.util.List;

/**
 * A stream's record that was not a row. Writers store these with the commit that skips them, and
 * routers list them.
 *
 * @param value all {@code size} bytes, or the first {@link #MAX_KEPT_BYTES} of a record that is too
 *     long to be a row
 */
public record RejectedRecord(int partition, long offset, String reason, byte[] value, int size) {
  public static final int MAX_KEPT_BYTES = 1 << 20;

  public static byte[] toFile(List<RejectedRecord> records) {
    return Mappers.BINARY.writeValueAsBytes(records);
  }

  /** It blocks. */
  public static List<RejectedRecord> load(ObjectStore objects, FileRef stored) {
    byte[] file = objects.get(stored.key(), stored.offset(), Math.toIntExact(stored.length()));
    return List.of(Mappers.BINARY.readValue(file, RejectedRecord[].class));
  }
}
