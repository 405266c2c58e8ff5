package io.varve.writer.source;

import io.varve.base.Clock;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.ReadSpan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Gives fetched records their schemas. If the registry fails, so does the fetch. */
public final class SourceWithSchemas implements RecordSource {
  /** The task's other records wait this long for a schema that never comes, and are still fresh. */
  private static final Duration REGISTRY_LAG = Duration.ofSeconds(3);

  private final RecordSource source;
  private final SchemaRegistry registry;
  private final Executor blocking;

  /** The partitions' ends at some time. A backlog before them is waited for only once. */
  private final Map<Integer, Long> ends = new HashMap<>();

  private long endsAtNanos;

  private SourceWithSchemas(RecordSource source, SchemaRegistry registry, Executor blocking) {
    this.source = source;
    this.registry = registry;
    this.blocking = blocking;
  }

  public static RecordSource of(RecordSource source, StreamSpec spec, Executor blocking) {
    StreamSpec.Registry named = spec.registry();
    return named == null
        ? source
        : new SourceWithSchemas(source, new SchemaRegistry(named, spec, REGISTRY_LAG), blocking);
  }

  @Override
  public CompletableFuture<Topic> describe() {
    return source.describe();
  }

  @Override
  public CompletableFuture<Fetch> fetch(Topic topic, SortedMap<Integer, LogPosition> from) {
    return source
        .fetch(topic, from)
        .thenApplyAsync(
            fetch -> fetch instanceof Records read ? withSchemas(read) : fetch, blocking);
  }

  private Records withSchemas(Records read) {
    if (read.next().entrySet().stream()
        .anyMatch(next -> next.getValue().offset() > ends.getOrDefault(next.getKey(), 0L))) {
      ends.putAll(read.ends());
      endsAtNanos = Clock.SYSTEM.nanos();
    }
    return read.with(registry.resolve(read.records(), endsAtNanos));
  }

  @Override
  public @Nullable Sighting sighting() {
    return source.sighting();
  }

  @Override
  public void holdOnly(long bytes) {
    source.holdOnly(bytes);
  }

  @Override
  public Duration receiving() {
    return source.receiving();
  }

  @Override
  public Duration throttled() {
    return source.throttled();
  }

  @Override
  public Map<Integer, Long> heardEnds() {
    return source.heardEnds();
  }

  @Override
  public void recall(Map<Integer, ReadSpan> earlier) {
    source.recall(earlier);
  }

  @Override
  public Map<Integer, ReadSpan> spans() {
    return source.spans();
  }

  @Override
  public void close() {
    source.close();
  }
}
