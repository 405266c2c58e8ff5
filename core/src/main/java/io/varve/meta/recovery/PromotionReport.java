package io.varve.meta.recovery;

import io.varve.meta.Verify;
import io.varve.meta.recovery.Standby.Sighting;
import io.varve.meta.recovery.Standby.Whole;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a promoted standby has, and what it lacks.
 *
 * @param wholeAt it has all that the original had acknowledged by then
 * @param seenCommit the last that a follower found in the original
 * @param faults the state's files that the standby lacks
 * @param cancelled the state's unfinished jobs that do not run again
 * @param holdsStreams whether streams wait for the changes that the standby may lack
 */
public record PromotionReport(
    CatalogImage state,
    Instant wholeAt,
    long seenCommit,
    Instant seenAt,
    List<Verify.Fault> faults,
    List<Long> cancelled,
    boolean holdsStreams) {

  static PromotionReport of(Whole whole, @Nullable Sighting noted, List<Verify.Fault> faults) {
    Sighting own = whole.sighting();
    Sighting seen = noted == null || noted.commit() < own.commit() ? own : noted;
    return new PromotionReport(
        whole.state(),
        Instant.ofEpochMilli((seen.commit() == own.commit() ? seen : own).wallMillis()),
        seen.commit(),
        Instant.ofEpochMilli(seen.wallMillis()),
        faults,
        new UnfinishedJobs(whole.state().timeline()).toCancelBlindly(),
        true);
  }

  PromotionReport ofALevelStandby() {
    return new PromotionReport(state, wholeAt, seenCommit, seenAt, faults, List.of(), false);
  }

  /** What the new cluster begins with. */
  CatalogImage beginning() {
    return withStreamsSettled().cancelling(cancelled);
  }

  private CatalogImage withStreamsSettled() {
    return holdsStreams ? state.holdingStreams() : state;
  }

  /**
   * The report as an operator reads it.
   *
   * @param original as it was read after the standby, or null if it could not be
   */
  public List<String> lines(@Nullable History original) {
    long commit = state.timeline().commit();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Standby: commit %d, with all that was acknowledged by %s".formatted(commit, wholeAt));
    long last = Math.max(seenCommit, original == null ? 0 : lastCommitOf(original));
    if (last > commit) {
      lines.add("Lacks: commits %d to %d".formatted(commit + 1, last));
    }
    if (original == null) {
      lines.add(
          "Lacks: any commit after %d, which was the original's last at %s. Kafka's events are read again. Repeat all other appends, corrections, erasures and changes since %s."
              .formatted(last, seenAt, wholeAt));
    } else if (last > commit) {
      describeChanges(original.latest(), lines);
    } else {
      lines.add("Lacks: no commit that the original's object storage has a record of");
    }
    lines.addAll(
        RestoreReport.linesOf(
            withStreamsSettled(), original == null ? state : original.latest(), cancelled, faults));
    return lines;
  }

  private static long lastCommitOf(History original) {
    return Math.max(original.last().commit(), original.latest().timeline().commit());
  }

  private void describeChanges(CatalogImage later, List<String> lines) {
    Timeline own = state.timeline();
    for (TableView table : later.timeline().tables()) {
      TableView before = own.table(table.name());
      if (before == null || before.id() != table.id()) {
        lines.add("  table %s was created or renamed".formatted(table.name()));
        continue;
      } else if (!before.schema().equals(table.schema())) {
        lines.add("  table %s was altered".formatted(table.name()));
      }
      Map<String, Long> sent = state.positions(table.name()).producers();
      new TreeMap<>(later.positions(table.name()).producers())
          .forEach((producer, seq) -> {
            if (!Objects.equals(sent.get(producer), seq)) {
              lines.add(
                  "  producer %s of %s had sent all before seq %d"
                      .formatted(producer, table.name(), seq));
            }
          });
    }
    own.tables().stream()
        .filter(table -> later.timeline().table(table.name()) == null)
        .forEach(table -> lines.add("  table %s was dropped or renamed".formatted(table.name())));
    for (Job job : later.timeline().jobs()) {
      if (job.id() > own.commit()) {
        lines.add(
            "  job %d (%s%s of %s) was submitted"
                .formatted(
                    job.id(),
                    job.erasure() == null ? "" : "final ",
                    job.spec().kind(),
                    job.spec().table()));
      }
    }
    lines.add(
        "  They may also hold appends without a producer, external replaces, undos, and changes to streams, views and snapshots.");
  }
}
