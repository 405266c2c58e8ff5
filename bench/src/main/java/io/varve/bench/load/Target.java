package io.varve.bench.load;

import io.varve.base.Interval;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The system under test: what differs between Varve and Druid. Both take the same SQL. */
public interface Target {
  /**
   * How a replace ended. A figure that the system does not give is -1.
   *
   * @param positions what was committed when it took its lock, as Varve's API spells it
   * @param upgraded in-flight segments that it upgraded
   * @param upgradedTasks the tasks that own those segments
   * @param carried appends that were committed while it ran, and that it carried over
   */
  record Rewritten(
      @Nullable String error,
      long commit,
      @Nullable JsonNode positions,
      long upgraded,
      long upgradedTasks,
      long carried,
      long rows) {

    static Rewritten failed(String error) {
      return new Rewritten(error, -1, null, -1, -1, -1, -1);
    }
  }

  /** Where SQL goes. */
  List<URI> routers();

  /** How dashboard queries get there. */
  default Protocol protocol() {
    return Protocol.HTTP;
  }

  /** Where pushed batches go. */
  List<URI> appenders();

  /** The {@code context} that makes dashboard queries exact and bounds their time. */
  Map<String, Object> queryContext();

  /** Creates the table and returns once all of its history can be queried. */
  void loadHistory();

  /** Starts reading a topic from its beginning, and returns once it is being read. */
  void readTopic(String broker, String topic, int tasks);

  /** Stops reading the topic, if that was started. The table stays. */
  void stopReading();

  /** Each partition's next offsets as in Varve's API; empty if they can't be had just now. */
  List<JsonNode> progress();

  /** Compacts some hours, and returns when that has ended. */
  Rewritten compact(Interval hours);

  /**
   * Backfills some hours, and returns when that has ended.
   *
   * @param uncommitted may be run to say that the backfill had not committed when it was last run
   */
  Rewritten backfill(Interval hours, int generation, Runnable uncommitted);

  /** The visible committed segments, each with {@code rows} and, if known, {@code bytes}. */
  List<JsonNode> segments(Interval hours);

  /** Says that a router has failed its health checks, or passes them again. */
  default void setInService(URI router, boolean inService) {}
}
