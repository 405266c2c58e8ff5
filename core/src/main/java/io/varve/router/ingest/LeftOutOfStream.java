package io.varve.router.ingest;

import io.varve.http.JsonBody;
import io.varve.input.KafkaSettings;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a new definition that would lose a setting of a stream by leaving a field out. A field
 * that is stated, even as null, is meant.
 */
final class LeftOutOfStream {
  private LeftOutOfStream() {}

  /** {@code body} is what {@code given} was read from. */
  static void refuse(StreamView current, StreamSpec given, JsonNode body) {
    StreamSpec spec = current.spec();
    List<String> lost = new ArrayList<>();
    if (!body.has("format") && !spec.format().equals(given.format())) {
      lost.add("the 'format', which is " + spec.format());
    }
    if (!body.has("tasks") && !spec.followsRate()) {
      lost.add("'tasks', which is " + spec.tasks());
    }
    if (!body.has("maxRejectedBytes") && spec.rejectedBytesBound() != given.rejectedBytesBound()) {
      lost.add("'maxRejectedBytes', which is " + spec.rejectedBytesBound());
    }
    if (!body.has("lateAfter") && !spec.lateAfter().equals(given.lateAfter())) {
      lost.add("'lateAfter', which is " + spec.lateAfter());
    }
    // Once a topic has been read, it has no effect.
    boolean unread = current.topicId() == null || !spec.topic().equals(given.topic());
    Object start = StreamRequests.startOf(spec);
    if (!body.has("startAt") && unread && !start.equals(StreamRequests.startOf(given))) {
      lost.add("'startAt', which is " + (start instanceof String ? start : "a set of offsets"));
    }
    if (spec.registry() != null
        && spec.registry().username() != null
        && given.registry() != null
        && !body.path("registry").has("username")) {
      lost.add("the registry's 'username' and 'password'");
    }
    spec.consumer().keySet().stream()
        .filter(key -> KafkaSettings.hasEffect(key) && !body.path("consumer").has(key))
        .sorted()
        .forEach(key -> lost.add("the consumer's '" + key + "'"));
    JsonBody.requireNoneLeftOut(lost);
  }
}
