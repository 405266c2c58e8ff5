package io.varve.writer.stream;

import io.varve.cluster.api.RejectedRecord;
import io.varve.input.BatchReader;
import io.varve.input.RecordReader;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Turns a task's records into rows, in their order. A large chunk is parsed on several threads. */
final class ChunkDecoder {
  /** A thread takes several milliseconds for so many, which pays for joining the slices. */
  static final int MIN_SLICE_RECORDS = 4_096;

  private record Slice(RowBatch rows, List<RejectedRecord> rejects, long filtered) {}

  private final TableSchema schema;
  private final Executor helpers;
  private final int threads;
  private final List<RecordReader> readers = new ArrayList<>();

  ChunkDecoder(TableSchema schema, Executor helpers, int threads) {
    this.schema = schema;
    this.helpers = helpers;
    this.threads = threads;
  }

  /** It parses one slice itself, and waits for the others. */
  DecodedRecords decode(List<SourceRecord> records, long nowMillis) {
    int count = Math.clamp(records.size() / MIN_SLICE_RECORDS, 1, threads);
    while (readers.size() < count) {
      readers.add(new RecordReader(schema));
    }
    List<CompletableFuture<Slice>> parsing = new ArrayList<>();
    for (int nth = 0; nth < count; nth++) {
      RecordReader reader = readers.get(nth);
      reader.setWindow(TimeWindow.retained(schema, nowMillis));
      List<SourceRecord> own =
          records.subList(records.size() * nth / count, records.size() * (nth + 1) / count);
      parsing.add(
          CompletableFuture.supplyAsync(
              () -> parse(own, reader), nth == count - 1 ? Runnable::run : helpers));
    }
    List<Slice> slices = parsing.stream().map(CompletableFuture::join).toList();
    RowBatch rows =
        count == 1
            ? slices.getFirst().rows()
            : RowBatch.concat(slices.stream().map(Slice::rows).toList());
    return new DecodedRecords(
        BucketedRows.of(rows, schema.segmentGranularity()),
        slices.stream().flatMap(slice -> slice.rejects().stream()).toList(),
        slices.stream().mapToLong(Slice::filtered).sum());
  }

  private static Slice parse(List<SourceRecord> records, RecordReader reader) {
    List<RejectedRecord> rejects = new ArrayList<>();
    for (SourceRecord record : records) {
      String problem = addRow(record, reader);
      if (problem != null) {
        byte[] kept =
            record.size() > BatchReader.MAX_ROW_BYTES
                    && record.value().length > RejectedRecord.MAX_KEPT_BYTES
                ? Arrays.copyOf(record.value(), RejectedRecord.MAX_KEPT_BYTES)
                : record.value();
        rejects.add(
            new RejectedRecord(record.partition(), record.offset(), problem, kept, record.size()));
      }
    }
    return new Slice(reader.finish(), rejects, reader.filtered());
  }

  /** Returns null, or why the record is not a row. */
  private static @Nullable String addRow(SourceRecord record, RecordReader reader) {
    if (record.problem() != null) {
      return record.problem();
    }
    return record.size() > BatchReader.MAX_ROW_BYTES
        ? BatchReader.ROW_TOO_LONG
        : reader.add(record.value(), record.schema());
  }
}
