package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.timeline.Assignment;
import io.varve.timeline.Delta;
import io.varve.timeline.Envelope;
import io.varve.timeline.Job;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Node;
import io.varve.timeline.Reopening;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.PackedCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.SerializationFeature;

/**
 * Writes, reads and digests a {@link State}. One method lists the fields for all three. New fields
 * go at its end, and those that an earlier release did not write keep their initial values.
 */
final class StateCodec {
  private static final int MAGIC = 0x56564341; // "VVCA"

  private StateCodec() {}

  /** Writes a value and gives it back, or reads one in its place. */
  private interface Channel {
    <T> T value(T value, Class<T> type);

    default long number(long number) {
      return value(number, Long.class);
    }

    <T> List<T> list(List<T> values, Class<T> type);

    /** Writes a list, or reads one, and holds only one of its values at a time. */
    <T> void each(Stream<T> written, Class<T> type, Consumer<T> read);

    default <K, V> Index<K, V> index(Index<K, V> index, Class<V> type) {
      return Index.of(index.order(), list(index, type));
    }
  }

  static void write(State state, OutputStream out) throws IOException {
    Envelope.write(
        out, MAGIC, state.protocol(), generator -> transfer(state, new Writing(generator)));
  }

  static State read(InputStream in) throws IOException {
    return Envelope.read(in, MAGIC, parser -> transfer(new State(), new Reading(parser)));
  }

  /** The same for equal states, however each came about. */
  static long digest(State state) {
    // How a pinned timeline is written depends on which objects it shares. Its commit says it all.
    state.pinned =
        Index.of(state.pinned.order(), state.pinned.stream().map(StateCodec::emptied).toList());
    state.named = Index.empty(state.named.order());
    CRC32C checksum = new CRC32C();
    try (JsonGenerator generator =
        Mappers.BINARY
            .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .withAttribute(PackedCodec.Omit.VALUES, true)
            .createGenerator(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum))) {
      generator.writeStartArray();
      transfer(state, new Writing(generator));
      generator.writeEndArray();
    }
    return checksum.getValue();
  }

  private static Timeline emptied(Timeline pinned) {
    return Timeline.ofTables(pinned.commit(), pinned.nextOrigin(), List.of());
  }

  private static State transfer(State state, Channel channel) {
    state.commit = channel.number(state.commit);
    state.nextId = channel.number(state.nextId);
    state.restoredAt = channel.number(state.restoredAt);
    state.wallMillis = channel.number(state.wallMillis);
    state.trustedMillis = channel.number(state.trustedMillis);
    state.now = channel.number(state.now);
    state.ticks = channel.number(state.ticks);
    state.tables = channel.index(state.tables, TableView.class);
    state.nodes = channel.index(state.nodes, Node.class);
    state.lost = channel.index(state.lost, Node.class);
    state.jobs = channel.index(state.jobs, Job.class);
    state.locks = channel.index(state.locks, ReplaceLock.class);
    state.tableBooks = channel.index(state.tableBooks, TableBook.class);
    state.taskBooks = channel.index(state.taskBooks, TaskBook.class);
    state.lockBooks = channel.index(state.lockBooks, LockBook.class);
    state.lockPositions = channel.index(state.lockPositions, LockPositions.class);
    state.requests = channel.value(state.requests, Memory.class);
    state.endedTasks = channel.value(state.endedTasks, Memory.class);
    state.endedLocks = channel.value(state.endedLocks, Memory.class);
    transferPinned(state, channel);
    transferFiles(state.files, channel);
    // Format version 1 ends here.
    state.rules = channel.value(state.rules, Rules.class);
    state.placement = channel.index(state.placement, Assignment.class);
    state.rejectBooks = channel.index(state.rejectBooks, RejectBook.class);
    state.histories = channel.index(state.histories, TableHistory.class);
    state.snapshots = channel.index(state.snapshots, NamedSnapshot.class);
    state.files.pins = channel.index(state.files.pins, FileBook.Pin.class);
    transferNamed(state, channel);
    state.cluster = channel.value(state.cluster, String.class);
    // Format version 2 ends here.
    state.jumpsForgottenAt = channel.number(state.jumpsForgottenAt);
    state.failedFlushes = channel.value(state.failedFlushes, Memory.class);
    state.backdatedLocks = channel.value(state.backdatedLocks, Memory.class);
    state.requestIds = channel.value(state.requestIds, Memory.class);
    state.files.erasedIn = channel.number(state.files.erasedIn);
    state.storageMillis = channel.number(state.storageMillis);
    state.leadOverStorage = channel.number(state.leadOverStorage);
    // Format version 3 ends here.
    state.finalized = channel.value(state.finalized, Integer.class);
    state.probations = channel.index(state.probations, HandOverRules.Probation.class);
    state.definitions = channel.value(state.definitions, Memory.class);
    state.stagedRollups = channel.index(state.stagedRollups, StoredRollup.class);
    state.carryBooks = channel.index(state.carryBooks, CarryBook.class);
    state.receipts = channel.value(state.receipts, Memory.class);
    if (state.rules.since(Rules.V5)) {
      state.firstArrivals = channel.value(state.firstArrivals, Memory.class);
    }
    if (state.rules.since(Rules.V6)) {
      state.takenFiles = channel.index(state.takenFiles, TakenFiles.class);
      state.permits = channel.index(state.permits, ClosingRules.Permit.class);
      state.reopenings = channel.index(state.reopenings, Reopening.class);
      state.views = channel.index(state.views, View.class);
      state.formerNames = channel.index(state.formerNames, RenameRules.FormerNames.class);
      state.droppedInserts = channel.value(state.droppedInserts, Memory.class);
    }
    if (state.rules.since(Rules.V7)) {
      state.breaks = channel.index(state.breaks, Lineage.Break.class);
      state.pinned = transferKept(state, state.pinned, Map.of(), channel);
      state.named = transferKept(state, state.named, spansOfSnapshots(state), channel);
      state.requestBooks = channel.index(state.requestBooks, RequestBook.class);
      state.lastRepeats = channel.value(state.lastRepeats, Memory.class);
    }
    return state;
  }

  private static Index<Long, Timeline> transferKept(
      State state, Index<Long, Timeline> timelines, Map<Long, Interval> spans, Channel channel) {
    KeptTimelines kept = new KeptTimelines(state.tables);
    List<Timeline> all = new ArrayList<>(timelines);
    channel.each(
        timelines.reversed().stream().map(each -> kept.write(each, spans.get(each.commit()))),
        KeptTimelines.Stored.class,
        stored -> all.add(kept.read(stored)));
    return Index.of(timelines.order(), all);
  }

  private static Map<Long, Interval> spansOfSnapshots(State state) {
    return state.snapshots.stream()
        .filter(snapshot -> snapshot.interval() != null)
        .collect(Collectors.toMap(NamedSnapshot::commit, NamedSnapshot::interval));
  }

  /** Before format 7, each named timeline is a delta from the next, which may have little of it. */
  private static void transferNamed(State state, Channel channel) {
    List<Timeline> chain = new ArrayList<>();
    chain.add(Timeline.ofTables(state.commit, state.nextId, state.tables));
    if (!state.rules.since(Rules.V7)) {
      chain.addAll(state.named.reversed());
    }
    KeptTimelines kept = new KeptTimelines(state.tables);
    Map<Long, Interval> spans = spansOfSnapshots(state);
    channel.each(
        IntStream.range(1, chain.size())
            .mapToObj(i -> Delta.between(chain.get(i - 1), chain.get(i))),
        Delta.class,
        delta -> {
          chain.add(kept.shared(chain.getLast().apply(delta), spans.get(delta.to())));
          state.named = state.named.with(chain.getLast());
        });
  }

  /** Before format 7, each pinned timeline is a delta from the current one. */
  private static void transferPinned(State state, Channel channel) {
    Timeline current = state.timeline();
    List<Timeline> written = state.rules.since(Rules.V7) ? List.of() : state.pinned;
    KeptTimelines kept = new KeptTimelines(state.tables);
    channel.each(
        written.stream().map(pinned -> Delta.between(current, pinned)),
        Delta.class,
        delta -> state.pinned = state.pinned.with(kept.shared(current.apply(delta), null)));
  }

  private static void transferFiles(FileBook files, Channel channel) {
    files.references =
        channel
            .value(new FileBook.AllReferences(files.references), FileBook.AllReferences.class)
            .index();
    files.hidden = channel.index(files.hidden, FileBook.Hidden.class);
    files.condemned = channel.index(files.condemned, FileBook.Doomed.class);
    files.floors = channel.index(files.floors, FileBook.Floor.class);
    files.backups = channel.index(files.backups, FileBook.Hold.class);
    files.nextPlace = channel.number(files.nextPlace);
    files.deletedThrough = channel.number(files.deletedThrough);
    files.sweptThrough = channel.number(files.sweptThrough);
  }

  private record Writing(JsonGenerator generator) implements Channel {
    @Override
    public <T> T value(T value, Class<T> type) {
      generator.writePOJO(value);
      return value;
    }

    @Override
    public <T> List<T> list(List<T> values, Class<T> type) {
      generator.writePOJO(values);
      return values;
    }

    @Override
    public <T> void each(Stream<T> written, Class<T> type, Consumer<T> read) {
      generator.writeStartArray();
      written.forEachOrdered(generator::writePOJO);
      generator.writeEndArray();
    }
  }

  private record Reading(JsonParser parser) implements Channel {
    @Override
    public <T> T value(T value, Class<T> type) {
      return advance() ? parser.readValueAs(type) : value;
    }

    @Override
    public <T> List<T> list(List<T> values, Class<T> type) {
      return advance()
          ? parser.readValueAs(
              Mappers.BINARY.getTypeFactory().constructCollectionType(List.class, type))
          : values;
    }

    @Override
    public <T> void each(Stream<T> written, Class<T> type, Consumer<T> read) {
      if (advance()) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          read.accept(parser.readValueAs(type));
        }
      }
    }

    /** Moves to the next field, if the file has one. */
    private boolean advance() {
      return !parser.streamReadContext().inRoot() && parser.nextToken() != JsonToken.END_ARRAY;
    }
  }
}
