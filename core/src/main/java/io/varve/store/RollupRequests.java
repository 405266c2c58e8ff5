package io.varve.store;

import io.varve.base.Loop;
import io.varve.cluster.metadata.CommandSink;
import io.varve.store.cache.SegmentCache;
import io.varve.store.choice.RollupDemand;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the catalog which rollups a store wants stored, and which it cannot read. A request that is
 * lost is made again later.
 */
record RollupRequests(
    Loop loop,
    CommandSink catalog,
    Supplier<Timeline> timeline,
    SegmentCache cache,
    RollupDemand demand) {
  private static final Logger LOG = LoggerFactory.getLogger(RollupRequests.class);
  private static final Duration EVERY = Duration.ofSeconds(1);

  void start() {
    loop.schedule(
        EVERY,
        () -> {
          start();
          Set<FileRef> unreadable = cache.unreadableFiles();
          for (TableView table : timeline.get().tables()) {
            if (!unreadable.isEmpty()) {
              dropRollupsWith(unreadable, table);
            }
          }
          for (Command choice : demand.review(timeline.get(), loop.nanos())) {
            LOG.info(
                "Asking for a stored rollup, since queries have spent its cost: {}", choice.bare());
            var _ = catalog.submit(choice);
          }
        });
  }

  private void dropRollupsWith(Set<FileRef> unreadable, TableView table) {
    for (StoredRollup rollup : table.rollups().built()) {
      if (!rollup.isArchive()
          && rollup.files().anyMatch(each -> unreadable.contains(each.file()))) {
        LOG.warn(
            "The rollup of table {} in {} has a missing or damaged file, and will be built again",
            table.name(),
            rollup.span());
        var _ = catalog.submit(new Command.DropRollup(table.name(), rollup.span(), rollup.cut()));
      }
    }
  }
}
