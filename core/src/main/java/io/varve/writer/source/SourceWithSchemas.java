package io.varve.writer.source;

import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.ReadSpan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/** Gives fetched records their schemas. If the registry fails, so does the fetch. */
public final class SourceWithSchemas implements RecordSource {
  /** The task's other records wait this long for a schema that never comes, and are still fresh. */
  private static final Duration REGISTRY_LAG = Duration.ofSeconds(3);

  private final RecordSource source;
  private final UnaryOperator<List<SourceRecord>> resolver;
  private final Executor blocking;

  private SourceWithSchemas(RecordSource source, StreamSpec spec, Executor blocking) {
    this.source = source;
    this.resolver = SchemaRegistry.resolverFor(spec, REGISTRY_LAG);
    this.blocking = blocking;
  }

  public static RecordSource of(RecordSource source, StreamSpec spec, Executor blocking) {
    return spec.registry() == null ? source : new SourceWithSchemas(source, spec, blocking);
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
            fetch ->
                fetch instanceof Records read
                    ? new Records(resolver.apply(read.records()), read.next(), read.ends())
                    : fetch,
            blocking);
  }

  @Override
  public void holdOnly(long bytes) {
    source.holdOnly(bytes);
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
