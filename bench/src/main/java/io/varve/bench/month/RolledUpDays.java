package io.varve.bench.month;

import io.varve.base.Interval;
import io.varve.bench.meta.MetaUser;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.timeline.Rollups;
import java.time.Duration;

/** Gives workers the time to roll a freshly loaded month up, which a real one has had. */
public final class RolledUpDays {
  /** Thinner days may get no rollup. */
  private static final int LEAST_ROWS_AN_HOUR = 12_000;

  private static final long DAY = 24 * Layout.HOUR;
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private RolledUpDays() {}

  /** Returns once each whole day of history has a stored rollup. */
  public static void await(LocalCluster cluster, Events events) {
    Layout layout = events.layout();
    if (layout.rowsPerHour() < LEAST_ROWS_AN_HOUR) {
      return;
    }
    MetaUser user = MetaUser.of(cluster);
    try {
      for (long end = Rollups.spanOf(layout.currentHour(), DAY).start();
          end - DAY >= layout.historyStart();
          end -= DAY) {
        Interval day = new Interval(end - DAY, end);
        Processes.await(
            "the rollup of " + day,
            PATIENCE,
            () ->
                user.awaitCommit(user.awaitSession())
                        .requireTable(events.workload().table())
                        .rollups()
                        .builtIndex()
                        .find(day)
                    != null);
      }
      user.meta().session().drain().join();
    } finally {
      user.vanish();
    }
  }
}
