package io.varve.timeline;

import io.varve.base.Since;
import io.varve.timeline.index.Order;
import org.jspecify.annotations.Nullable;

/**
 * A stream, and what writers have found out about its topic.
 *
 * @param topicId null until a writer has looked the topic up
 * @param rejecting null while no rejected record is kept. Before version 6, also for a few.
 * @param error set when the state is {@code FAILED}. See also {@link Task#error}.
 * @param scale how many tasks its rate calls for, or 0 until that has been measured
 */
public record StreamView(
    String name,
    StreamSpec spec,
    State state,
    @Nullable String topicId,
    int partitions,
    @Nullable String error,
    @Nullable Rejecting rejecting,
    int scale) {
  static final Order<String, StreamView> ORDER = Order.by(StreamView::name);

  /** The error of a stream that is {@link #held}. It is stored, so it never changes. */
  public static final String HELD =
      "It waits, since the promoted standby may lack changes to its table. Repeat those, and then reset the stream with no body, or PUT it. It goes on from its committed offsets.";

  public StreamView(
      String name,
      StreamSpec spec,
      State state,
      @Nullable String topicId,
      int partitions,
      @Nullable String error) {
    this(name, spec, state, topicId, partitions, error, null, 0);
  }

  public StreamView with(@Nullable Rejecting now) {
    return new StreamView(name, spec, state, topicId, partitions, error, now, scale);
  }

  public StreamView withSpec(StreamSpec other) {
    return new StreamView(name, other, state, topicId, partitions, error, rejecting, scale);
  }

  public StreamView withScale(int tasks) {
    return new StreamView(name, spec, state, topicId, partitions, error, rejecting, tasks);
  }

  /** Whether a promotion has stopped it. */
  public boolean held() {
    return state == State.FAILED && HELD.equals(error);
  }

  /** What an operator must know about a stream's rejected records. */
  public enum Rejecting {
    /** Lately it has rejected more records than it has taken. */
    MOST,
    /** No more can be kept, so its tasks read nothing. */
    FULL,
    /** Some are kept, until a user replays or discards them. */
    @Since(6)
    SOME
  }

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
