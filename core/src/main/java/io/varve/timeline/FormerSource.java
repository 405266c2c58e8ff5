package io.varve.timeline;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a stream read the records that it rejected before it was changed or deleted. A schema's id
 * means something only in the registry and for the topic that it came with.
 *
 * @param until the commit of that change
 * @param at the lease clock at that commit
 * @param spec without the settings for Kafka
 */
public record FormerSource(long until, long at, StreamSpec spec, @Nullable String topicId) {
  public static FormerSource of(StreamView stream, long until, long at) {
    StreamSpec old = stream.spec();
    var spec =
        new StreamSpec(
            old.topic(), Map.of(), old.format(), 1, old.startAt(), null, old.registry(), Map.of());
    return new FormerSource(until, at, spec, stream.topicId());
  }

  /** One that is not on record. It has no registry, so it can read only JSON. */
  public static FormerSource unknown(@Nullable String topicId, long until, long at) {
    var spec = new StreamSpec("", Map.of(), "json", 1, StreamSpec.StartAt.EARLIEST);
    return new FormerSource(until, at, spec, topicId);
  }

  /** Whether a record has the same schema under a stream's present definition. */
  public boolean decodesLike(StreamSpec present) {
    return spec.decodesLike(present)
        && (spec.registry() == null || spec.topic().equals(present.topic()));
  }
}
