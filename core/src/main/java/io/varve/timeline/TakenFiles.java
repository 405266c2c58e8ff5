package io.varve.timeline;

import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.List;

/**
 * The files whose rows one job has given a table.
 *
 * @param table the table's id
 * @param usedIn the commit of the latest job that took or skipped one of them
 */
@Since(6)
public record TakenFiles(long commit, long job, long table, long usedIn, FilePrints files) {
  public static final Order<Long, TakenFiles> ORDER = Order.byLong(TakenFiles::commit);

  /** Asks for a table's files that have one of some {@link FilePrints.Print#keys}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Search(long table, long[] keys) {}

  /** The jobs that took such files, each with only those. */
  public record Found(List<TakenFiles> jobs) {}

  /**
   * What a job's commit adds to the table's memory.
   *
   * @param exclusive whether the attempt must start again if another job has taken one of the files
   *     since it began
   * @param used the commits that took the files which it has skipped
   */
  public record Claim(FilePrints files, boolean exclusive, List<Long> used, int skipped) {}

  public TakenFiles with(FilePrints some) {
    return new TakenFiles(commit, job, table, usedIn, some);
  }

  public TakenFiles usedAgainIn(long later) {
    return new TakenFiles(commit, job, table, later, files);
  }

  public TakenFiles movedTo(long otherTable) {
    return new TakenFiles(commit, job, otherTable, usedIn, files);
  }
}
