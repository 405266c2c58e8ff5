package io.varve.writer.stream;

import io.varve.base.Digests;
import io.varve.base.Suspects;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stream's records among a writer's {@link Suspects}. */
record SuspectRecords(Suspects suspects, long table, String stream) {
  /** Its items are indexes in the list. */
  Suspects.Cursor follow(List<SourceRecord> records) {
    return suspects.follow(index -> nameOf(records.get(index)));
  }

  boolean blamesAny() {
    return suspects.blamesAny();
  }

  /** Why a record must not be decoded, or null. */
  @Nullable String blameOf(SourceRecord record) {
    String victim = suspects.blamesAny() ? suspects.victimOf(nameOf(record)) : null;
    return victim == null ? null : victim + " ran out of memory while it read this record";
  }

  String nameOf(SourceRecord record) {
    return "record:table=%d,stream=%x,partition=%d,offset=%d"
        .formatted(table, Digests.of(stream), record.partition(), record.offset());
  }
}
