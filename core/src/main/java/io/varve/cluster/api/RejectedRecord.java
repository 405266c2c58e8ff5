package io.varve.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.objects.ObjectStore;
import io.varve.timeline.RejectFile;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stream's record that was not a row. Writers store these with the commit that skips them, and
 * routers list them.
 *
 * @param value all {@code size} bytes, or the first {@link #MAX_KEPT_BYTES} of a record that is too
 *     long to be a row
 * @param commit the one that first rejected it. In a file, 0 stands for that file's own.
 * @param timestamp Kafka's. Release 0.6.0 kept it only if the table had a column for it
 */
public record RejectedRecord(
    int partition,
    long offset,
    String reason,
    byte[] value,
    int size,
    long commit,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long timestamp) {
  public static final int MAX_KEPT_BYTES = 1 << 20;

  public RejectedRecord(int partition, long offset, String reason, byte[] value, int size) {
    this(partition, offset, reason, value, size, 0, null);
  }

  public RejectedRecord rejectedAt(long first) {
    return new RejectedRecord(partition, offset, reason, value, size, first, timestamp);
  }

  public RejectedRecord because(String why) {
    return new RejectedRecord(partition, offset, why, value, size, commit, timestamp);
  }

  public static byte[] toFile(List<RejectedRecord> records) {
    return Mappers.BINARY.writeValueAsBytes(records);
  }

  /**
   * What a file holds.
   *
   * @param records those that are not discarded, each with its commit
   * @param damage why there are none, if the file is damaged or missing
   */
  public record Loaded(RejectFile file, List<RejectedRecord> records, @Nullable String damage) {}

  /** Fails only if storage does. It blocks. */
  public static Loaded load(ObjectStore objects, RejectFile kept) {
    byte[] file;
    try {
      file = FileCheck.read(objects, kept.file());
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED && e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return new Loaded(kept, List.of(), e.getMessage());
    }
    List<RejectedRecord> records =
        Arrays.stream(Mappers.BINARY.readValue(file, RejectedRecord[].class))
            .map(record -> record.commit() == 0 ? record.rejectedAt(kept.commit()) : record)
            .filter(record -> record.commit() > kept.discardedThrough())
            .toList();
    return new Loaded(kept, records, null);
  }
}
