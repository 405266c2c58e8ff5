package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files whose rows one job or command has given a table.
 *
 * @param job 0 for a command
 * @param table the table's id
 * @param usedIn the commit of the latest job that took or skipped one of them
 * @param heirs the ids of other tables that have them through swaps, or null
 * @param upload null for a job, and for a replace once it has committed
 * @param replaced whether their rows took the place of others
 */
@Since(6)
public record TakenFiles(
    long commit,
    long job,
    long table,
    long usedIn,
    FilePrints files,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> heirs,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Upload upload,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replaced) {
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

  /**
   * How a client sends the rows of its own files.
   *
   * @param load how the names of its producers begin, or null for a replace
   * @param lock that of a replace from outside, or 0
   * @param finished whether the table has all the rows. Only its commit finishes a replace.
   */
  @Since(7)
  public record Upload(@Nullable String load, long lock, boolean finished) {}

  /** Otherwise the table has some of their rows, or none. */
  public boolean finished() {
    return upload == null || upload.finished();
  }

  /** The lock whose commit it waits for, or 0. */
  public long lock() {
    return upload == null ? 0 : upload.lock();
  }

  public @Nullable String load() {
    return upload == null ? null : upload.load();
  }

  /** For messages. */
  public String taker() {
    return job != 0 ? "job " + job : replaced ? "a backfill" : "a load";
  }

  public boolean belongsTo(long id) {
    return table == id || (heirs != null && heirs.contains(id));
  }

  /** The ids of all that have them. */
  public Stream<Long> tables() {
    return Stream.concat(Stream.of(table), heirs == null ? Stream.empty() : heirs.stream());
  }

  public TakenFiles with(FilePrints some) {
    return new TakenFiles(commit, job, table, usedIn, some, heirs, upload, replaced);
  }

  public TakenFiles usedAgainIn(long later) {
    return new TakenFiles(commit, job, table, later, files, heirs, upload, replaced);
  }

  /** For one table or more. */
  public TakenFiles of(List<Long> ids) {
    List<Long> others = ids.size() == 1 ? null : List.copyOf(ids.subList(1, ids.size()));
    return new TakenFiles(commit, job, ids.getFirst(), usedIn, files, others, upload, replaced);
  }
}
