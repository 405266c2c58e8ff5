package io.varve.writer.stream;

import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.RejectedRecord;
import io.varve.input.BatchReader;
import io.varve.input.NearKeyTally;
import io.varve.input.RecordReader;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.OlderRecords;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.source.PackedRecords;
import io.varve.writer.source.RecordSource.SourceRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a task's records into rows, in their order. A task that is behind parses on several
 * threads.
 */
final class ChunkDecoder {
  /** A thread takes several milliseconds for so many, which pays for joining the slices. */
  static final int MIN_SLICE_RECORDS = 4_096;

  /** The memory that records are fetched in has room for rows of so many times their size. */
  private static final int GROWTH = 4;

  private static final int SPARE_BYTES = 1 << 20;

  /** A value, and a string's overhead. The callers bound the cells. */
  private static final int CELL_BYTES = 72;

  /** An event that is further ahead is misdated, and tells nothing of its partition's progress. */
  private static final long CLOCK_SLACK_MILLIS = 60_000;

  /** The rejects go by their records' places in the chunk. */
  private record Slice(
      RowBatch rows,
      SortedMap<Integer, RejectedRecord> rejects,
      long filtered,
      LatestEvents latest) {}

  private final TableSchema schema;
  private final Executor helpers;
  private final int threads;
  private final SuspectRecords suspects;
  private final LongSupplier calendar;

  private final List<RecordReader> readers = new ArrayList<>();
  private final NearKeyTally nearKeys = new NearKeyTally();
  private ErasedRows erased = ErasedRows.NONE;
  private @Nullable String topicId;
  private boolean hurried = true;
  private boolean grown;
  private @Nullable Executor elsewhere;

  /**
   * @param calendar the time by which an event is too far ahead
   */
  ChunkDecoder(
      TableSchema schema,
      Executor helpers,
      int threads,
      SuspectRecords suspects,
      LongSupplier calendar) {
    this.calendar = calendar;
    this.suspects = suspects;
    this.schema = schema;
    this.helpers = helpers;
    this.threads = threads;
  }

  /**
   * From now on, these count as filtered, and records that may be among them are rejected.
   *
   * @param topicId null if all its records came after the erasures, as rejected ones did
   */
  void leaveOut(ErasedRows rows, @Nullable String topicId) {
    erased = rows;
    this.topicId = topicId;
  }

  /** Slices take a third more CPU time, which pays only while further records wait. */
  void hurry(boolean moreWait) {
    hurried = moreWait;
  }

  /** Readers keep buffers as large as their largest slice, which a quiet task has no use for. */
  void rest() {
    if (grown) {
      readers.forEach(RecordReader::releaseBuffers);
      grown = false;
    }
  }

  /** With an executor, all slices are parsed there, and none on the caller's thread. */
  void parseOn(@Nullable Executor executor) {
    elsewhere = executor;
  }

  /**
   * It parses one slice itself, and waits for the others.
   *
   * @return null if the rows grow far larger than the records, which must then come in fewer at a
   *     time. One alone is always decoded.
   */
  @Nullable DecodedRecords decode(List<SourceRecord> records, long nowMillis) {
    Slice parsed = parseAll(records, nowMillis);
    return parsed == null ? null : withoutErased(records, schema, parsed, parsed.rows());
  }

  private @Nullable Slice parseAll(List<SourceRecord> records, long nowMillis) {
    int count = hurried ? Math.clamp(records.size() / MIN_SLICE_RECORDS, 1, threads) : 1;
    while (readers.size() < count) {
      readers.add(new RecordReader(schema, nearKeys));
    }
    grown |= records.size() >= MIN_SLICE_RECORDS;
    PackedRecords packed = PackedRecords.of(records);
    List<CompletableFuture<Optional<Slice>>> parsing = new ArrayList<>();
    for (int nth = 0; nth < count; nth++) {
      RecordReader reader = readers.get(nth);
      reader.setWindow(
          TimeWindow.retained(schema, nowMillis).upToMaxFuture(schema, calendar.getAsLong()));
      int first = records.size() * nth / count;
      PackedRecords own = packed.subList(first, records.size() * (nth + 1) / count);
      Executor usual = nth == count - 1 ? Runnable::run : helpers;
      parsing.add(
          CompletableFuture.supplyAsync(
              () -> parse(own, first, reader), elsewhere != null ? elsewhere : usual));
    }
    List<Slice> slices =
        parsing.stream().map(CompletableFuture::join).flatMap(Optional::stream).toList();
    if (slices.size() < count) {
      return null;
    }
    RowBatch rows =
        count == 1
            ? slices.getFirst().rows()
            : RowBatch.concat(slices.stream().map(Slice::rows).toList());
    LatestEvents latest = new LatestEvents();
    slices.forEach(slice -> latest.addAll(slice.latest()));
    SortedMap<Integer, RejectedRecord> rejects = new TreeMap<>();
    slices.forEach(slice -> rejects.putAll(slice.rejects()));
    return new Slice(rows, rejects, slices.stream().mapToLong(Slice::filtered).sum(), latest);
  }

  /** As {@link #decode}, but the later columns read nothing, and are null. */
  @Nullable DecodedRecords decodeFirstColumns(
      int count, List<SourceRecord> records, long nowMillis) {
    var older =
        new TableSchema(
            schema.time(),
            schema.columns().subList(0, count),
            schema.segmentGranularity(),
            List.of(),
            List.of(),
            schema.retention(),
            schema.undoFor(),
            List.of(),
            schema.transform(),
            schema.maxFuture(),
            null,
            schema.archivedBefore());
    Slice narrow =
        new ChunkDecoder(older, helpers, threads, suspects, calendar).parseAll(records, nowMillis);
    if (narrow == null) {
      return null;
    }
    RowBatch rows = RowBatch.concat(List.of(RowBatch.empty(schema.types()), narrow.rows()));
    return withoutErased(records, older, narrow, rows);
  }

  private DecodedRecords withoutErased(
      List<SourceRecord> records, TableSchema readAs, Slice parsed, RowBatch rows) {
    IntList places = new IntArrayList();
    IntUnaryOperator placeOf =
        row -> {
          if (places.isEmpty()) {
            places.addAll(placesOfRows(records, readAs, parsed));
          }
          return places.getInt(row);
        };
    ErasedRows.Verdict verdict =
        erased.judge(rows, (older, row) -> isAmong(older, records.get(placeOf.applyAsInt(row))));
    verdict.doubtful().stream()
        .map(placeOf)
        .forEach(at -> parsed.rejects().put(at, reject(records.get(at), ErasedRows.DOUBT)));
    return new DecodedRecords(
        BucketedRows.of(verdict.keptOf(rows), schema.segmentGranularity()),
        List.copyOf(parsed.rejects().values()),
        parsed.filtered() + verdict.erased().cardinality(),
        parsed.latest());
  }

  private boolean isAmong(OlderRecords older, SourceRecord record) {
    return topicId != null
        && older.include(topicId, record.partition(), record.offset(), record.timestamp());
  }

  /** Few chunks need this, so it reads them again to learn which records the filter dropped. */
  private static IntList placesOfRows(
      List<SourceRecord> records, TableSchema readAs, Slice parsed) {
    IntStream places =
        IntStream.range(0, records.size()).filter(at -> !parsed.rejects().containsKey(at));
    if (parsed.filtered() == 0) {
      return IntArrayList.toList(places);
    }
    var reader = new RecordReader(readAs);
    return IntArrayList.toList(
        places.filter(at -> {
          reader.setStamp(records.get(at).timestamp());
          return addRow(records.get(at), reader) == null && !reader.filteredLast();
        }));
  }

  NearKeyTally nearKeys() {
    return nearKeys;
  }

  /** Why this release cannot read the definition, as when a later one wrote its SQL, or null. */
  @Nullable String incomprehension() {
    try {
      if (readers.isEmpty()) {
        readers.add(new RecordReader(schema, nearKeys));
      }
      return null;
    } catch (VarveException e) {
      return "This writer cannot read the table's definition: " + e.getMessage();
    }
  }

  /** Why the records so far should not be stored under this definition, or null. */
  @Nullable String objection() {
    return Stream.concat(
            readers.stream().map(RecordReader::objection).filter(Objects::nonNull),
            nearKeys.suspicions().stream())
        .findFirst()
        .orElse(null);
  }

  private Optional<Slice> parse(PackedRecords records, int first, RecordReader reader) {
    try (Suspects.Cursor cursor = suspects.follow(records)) {
      return parse(records, first, reader, cursor);
    }
  }

  private Optional<Slice> parse(
      PackedRecords records, int first, RecordReader reader, Suspects.Cursor cursor) {
    long room = SPARE_BYTES + (long) CELL_BYTES * schema.columns().size() * records.size();
    int measured = 0;
    SortedMap<Integer, RejectedRecord> rejects = new TreeMap<>();
    LatestEvents latest = new LatestEvents();
    long plausible = calendar.getAsLong() + CLOCK_SLACK_MILLIS;
    boolean trusted = !suspects.blamesAny();

    for (int nth = 0; nth < records.size(); nth++) {
      if (nth == 0 || records.placeOf(nth) == 0) {
        reader.scan(records.valuesAround(nth));
      }
      while (reader.madeBytes() > room && measured < records.size()) {
        room += (long) GROWTH * records.get(measured++).value().length;
      }
      if (reader.madeBytes() > room) {
        var _ = reader.finish();
        return Optional.empty();
      }
      cursor.moveTo(nth);
      reader.setStamp(records.timestamp(nth));
      String problem = trusted ? null : suspects.blameOf(records.get(nth));
      if (problem == null && !reader.addScanned(records.placeOf(nth))) {
        problem = addRow(records.get(nth), reader);
      }
      if (problem == null) {
        if (reader.lastTime() <= plausible) {
          latest.add(records.partition(nth), reader.lastTime());
        }
      } else {
        rejects.put(first + nth, reject(records.get(nth), problem));
      }
    }
    return Optional.of(new Slice(reader.finish(), rejects, reader.filtered(), latest));
  }

  /** Returns null, or why the record is not a row. */
  private static @Nullable String addRow(SourceRecord record, RecordReader reader) {
    if (record.problem() != null) {
      return record.problem();
    }
    if (record.size() > BatchReader.MAX_ROW_BYTES) {
      return BatchReader.ROW_TOO_LONG;
    }
    return reader.add(
        record.value(), record.schema(), record.offset() ^ ((long) record.partition() << 48));
  }

  private RejectedRecord reject(SourceRecord record, String problem) {
    byte[] kept =
        record.size() > BatchReader.MAX_ROW_BYTES
                && record.value().length > RejectedRecord.MAX_KEPT_BYTES
            ? Arrays.copyOf(record.value(), RejectedRecord.MAX_KEPT_BYTES)
            : record.value();
    return new RejectedRecord(
        record.partition(),
        record.offset(),
        problem,
        kept,
        record.size(),
        0,
        record.timestamp() >= 0 ? record.timestamp() : null);
  }
}
