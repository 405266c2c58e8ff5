package io.varve.meta;

import io.varve.base.Loop;
import io.varve.cluster.metadata.MetaApi.StreamName;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command.ScaleStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses how many tasks read each stream that does not say, by how fast its offsets are committed.
 * Every task costs each store messages and object storage a request a second, so these streams
 * share one budget. A stream grows at once, and shrinks only after a long calm.
 */
final class StreamScaler {
  static final Duration PERIOD = Duration.ofSeconds(5);

  /** A task reads more than this even of large records, so a stream that lags grows. */
  static final int RECORDS_A_TASK = 25_000;

  /** The tasks that all these streams have between them, beyond the first of each. */
  static final int BUDGET = 64;

  /** Five minutes of them. */
  static final int CALM_SAMPLES = 60;

  /** A stream as it is now. */
  record Reading(StreamName name, int partitions, int tasks, Map<Integer, Long> committed) {}

  private static final class Rates {
    final Deque<Double> recent = new ArrayDeque<>();
    Map<Integer, Long> offsets = Map.of();
    long atNanos;

    void sample(Map<Integer, Long> committed, long nanos) {
      if (!offsets.isEmpty()) {
        double records = 0;
        for (Map.Entry<Integer, Long> now : committed.entrySet()) {
          long before = offsets.getOrDefault(now.getKey(), -1L);
          records += before < 0 ? 0 : Math.max(0, now.getValue() - before);
        }
        recent.add(records * 1e9 / (nanos - atNanos));
      }
      if (recent.size() > CALM_SAMPLES) {
        recent.remove();
      }
      offsets = committed;
      atNanos = nanos;
    }

    int tasks(int present) {
      if (recent.isEmpty()) {
        return present;
      }
      int needed = (int) Math.ceil(Collections.max(recent) / RECORDS_A_TASK);
      boolean calm = recent.size() == CALM_SAMPLES && needed <= present / 2;
      return calm ? needed : Math.max(needed, present);
    }
  }

  private record Wish(Reading stream, int tasks) {}

  private Map<StreamName, Rates> rates = Map.of();

  /** A change that is lost is made again in the next period. */
  void start(Leader leader, Loop loop) {
    leader.repeat(
        loop,
        PERIOD,
        "scale streams",
        () -> {
          CatalogImage image = leader.image();
          for (ScaleStream change : review(readings(image), loop.nanos())) {
            var _ = leader.propose(change.meantFor(image.timeline().requireTable(change.table())));
          }
        });
  }

  private static List<Reading> readings(CatalogImage catalog) {
    List<Reading> readings = new ArrayList<>();
    for (TableView table : catalog.timeline().tables()) {
      for (StreamView stream : table.streams()) {
        if (stream.spec().followsRate() && stream.state() == StreamView.State.RUNNING) {
          readings.add(
              new Reading(
                  new StreamName(table.name(), stream.name()),
                  stream.partitions(),
                  Math.max(1, stream.scale()),
                  catalog.progress(table.name(), stream.name()).committed()));
        }
      }
    }
    return readings;
  }

  List<ScaleStream> review(List<Reading> streams, long nanos) {
    Map<StreamName, Rates> kept = new HashMap<>();
    List<Wish> wishes = new ArrayList<>();
    for (Reading stream : streams) {
      Rates own = rates.getOrDefault(stream.name(), new Rates());
      kept.put(stream.name(), own);
      own.sample(stream.committed(), nanos);
      int most = Math.min(stream.partitions(), BUDGET);
      wishes.add(new Wish(stream, Math.clamp(own.tasks(stream.tasks()), 1, most)));
    }
    rates = kept;
    return grant(wishes);
  }

  private static List<ScaleStream> grant(List<Wish> wishes) {
    int wanted = Math.max(BUDGET, wishes.stream().mapToInt(wish -> wish.tasks() - 1).sum());
    List<ScaleStream> changes = new ArrayList<>();
    for (Wish wish : wishes) {
      int granted = 1 + (wish.tasks() - 1) * BUDGET / wanted;
      if (granted != wish.stream().tasks()) {
        StreamName name = wish.stream().name();
        changes.add(new ScaleStream(name.table(), name.stream(), granted));
      }
    }
    return changes;
  }
}
