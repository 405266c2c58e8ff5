package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a table's sources are committed.
 *
 * @param streams for each stream and partition, the next offset
 * @param producers for each producer, the next batch number
 * @param except for each stream and partition, a cut's {@link KeptOffsets}
 */
public record Positions(
    Map<String, Map<Integer, Long>> streams,
    Map<String, Long> producers,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable Map<String, Map<Integer, List<KeptOffsets.Span>>> except) {
  public Positions(Map<String, Map<Integer, Long>> streams, Map<String, Long> producers) {
    this(streams, producers, null);
  }
}
