package io.varve.timeline;

import org.jspecify.annotations.Nullable;

/**
 * A stream, and what writers have found out about its topic.
 *
 * @param topicId null until a writer has looked the topic up
 * @param error set when the state is {@code FAILED}. See also {@link Task#error}.
 */
public record StreamView(
    String name,
    StreamSpec spec,
    State state,
    @Nullable String topicId,
    int partitions,
    @Nullable String error) {
  static final Order<String, StreamView> ORDER = Order.by(StreamView::name);

  /** Where a stream is in its life. */
  public enum State {
    /** Its topic has not been looked up yet. */
    STARTING,
    /** As {@code STARTING}, after a reset: a topic that is new is read from its beginning. */
    RESETTING,
    RUNNING,
    /** It has no tasks until it is reset. */
    FAILED
  }
}
