package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.BackfillRequest.Skips;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.FileContents;
import io.varve.input.Partitions;
import io.varve.schema.Slots;
import io.varve.timeline.FilePrints;
import io.varve.timeline.FilePrints.Print;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.TakenFiles;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.FileDigests;
import io.varve.worker.lake.FileReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files that an attempt reads, by what its table has taken before. A file whose path
 * and version are known is not fetched. Every other is digested, with the help of all workers. A
 * backfill skips only the copies among its own files, but a later load must know them all.
 */
final class FileChoice implements Sharing.Steps<List<WorkerApi.FileRange>> {
  /**
   * A file that was read. Equal bytes under {@code shop=1} and {@code shop=2} are two files, even
   * if the table has no shop. But either is a copy of one that lies under neither, as a download
   * does.
   *
   * @param bare its contents without the folders that fill no column
   */
  private record Digested(Print print, long bare) {
    private boolean isBare() {
      return bare == print.contents();
    }

    List<Print> toRemember() {
      return isBare() ? List.of(print) : List.of(print, print.second(bare));
    }

    /** With the contents by which its original would be remembered. */
    Stream<Print> asACopy() {
      return Stream.of(print, print.withContents(isBare() ? Print.underMoreFolders(bare) : bare));
    }
  }

  private final WorkerContext context;
  private final Job job;
  private final JobWork work;
  private final FileReader files;
  private final FileDigests digests;
  private final @Nullable Skips skips;
  private final long[] sums;

  // Each has the latest job that took such a file.
  private final Map<Print, TakenFiles> byVersion = new HashMap<>();
  private final Map<Long, TakenFiles> byPath = new HashMap<>();
  private final Map<Long, TakenFiles> byContents = new HashMap<>();

  /** The paths and the contents of the files that a load has begun and not finished. */
  private final Set<Long> begun = new HashSet<>();

  private final Map<String, Boolean> foldersRead = new HashMap<>();
  private final Set<Long> used = new TreeSet<>();
  private final List<Print> noted = new ArrayList<>();
  private int skipped;

  FileChoice(WorkerContext context, Job job, JobWork work, FileReader files) {
    this.context = context;
    this.job = job;
    this.work = work;
    this.files = files;
    digests = files.digests();
    skips = files.request().skips();
    sums = new long[files.request().files().size()];
  }

  /** Gives the files' indexes, on the loop. */
  CompletableFuture<List<Integer>> run(JobScheduler.Peers peers, List<Node> helpers) {
    List<Integer> all = IntStream.range(0, sums.length).boxed().toList();
    if (skips == null) {
      return CompletableFuture.completedFuture(all);
    }
    return context
        .jobs()
        .supply(() -> all.stream().map(digests::printOf).toList())
        .thenComposeAsync(
            listed -> {
              if (job.spec().kind() != JobSpec.Kind.LOAD) {
                return digest(all, listed, peers, helpers).thenApply(prints -> choose(all, prints));
              }
              return learnOf(listed)
                  .thenApply(_ ->
                      all.stream().filter(file -> !skip(byVersion.get(listed.get(file)))).toList())
                  .thenCompose(rest ->
                      digest(rest, listed, peers, helpers)
                          .thenCompose(prints ->
                              learnOf(prints.stream().flatMap(Digested::asACopy).toList())
                                  .thenApply(_ -> choose(rest, prints))));
            },
            context.loop());
  }

  /** For the commit, once it has run. */
  TakenFiles.@Nullable Claim claim() {
    return skips == null
        ? null
        : new TakenFiles.Claim(
            FilePrints.of(noted), skips != Skips.NONE, List.copyOf(used), skipped);
  }

  private CompletableFuture<?> learnOf(List<Print> prints) {
    if (skips == Skips.NONE || prints.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    long[] keys = prints.stream().flatMapToLong(Print::keys).toArray();
    return work.tableId()
        .thenCompose(table -> context.metadata().takenFiles(new TakenFiles.Search(table, keys)))
        .thenAcceptAsync(found -> found.jobs().forEach(this::learn), context.loop());
  }

  private void learn(TakenFiles taken) {
    if (!taken.finished()) {
      begun.addAll(taken.files().keys());
      return;
    }
    taken.files().stream()
        .forEach(print -> {
          byVersion.put(print.withContents(Print.UNREAD), taken);
          byPath.put(print.path(), taken);
          byContents.put(print.contents(), taken);
        });
  }

  private CompletableFuture<List<Digested>> digest(
      List<Integer> chosen, List<Print> listed, JobScheduler.Peers peers, List<Node> helpers) {
    int threads = context.jobs().width();
    return new Sharing<>(context.loop(), peers, job.id(), this)
        .run(files.pieces(chosen, threads * (helpers.size() + 1)), helpers, threads)
        .thenApplyAsync(
            _ -> chosen.stream().map(file -> digested(file, listed.get(file))).toList(),
            context.jobs().executor())
        .thenApplyAsync(prints -> prints, context.loop());
  }

  private Digested digested(int file, Print listed) {
    return new Digested(
        listed.withContents(digests.contentsOf(file, sums[file], _ -> true)),
        digests.contentsOf(
            file,
            sums[file],
            folder ->
                foldersRead.computeIfAbsent(
                    folder, _ -> Partitions.bearsOn(folder, files.schema()))));
  }

  /** A copy is noted too, so that the next job need not fetch it. */
  private List<Integer> choose(List<Integer> indexes, List<Digested> prints) {
    List<Integer> fresh = new ArrayList<>();
    Set<Long> seen = new HashSet<>();
    boolean readsAll = skips == Skips.NONE && job.spec().kind() == JobSpec.Kind.LOAD;
    for (int i = 0; i < prints.size(); i++) {
      Digested read = prints.get(i);
      int file = indexes.get(i);
      Print copy =
          read.asACopy()
              .filter(each -> byContents.containsKey(each.contents()))
              .findFirst()
              .orElse(null);
      if (copy != null && skip(byContents.get(copy.contents()))) {
        noted.add(copy);
        continue;
      }
      requireUnchanged(file, byPath.get(read.print().path()));
      read.asACopy().forEach(each -> requireNotBegun(file, each));
      noted.addAll(read.toRemember());
      if (read.asACopy().noneMatch(each -> seen.contains(each.contents()))
          || readsAll
          || !FileContents.mayBeACopy(digests.uriOf(file))) {
        read.toRemember().forEach(each -> seen.add(each.contents()));
        fresh.add(file);
      } else {
        skipped++;
      }
    }
    return fresh;
  }

  private void requireNotBegun(int file, Print print) {
    if (begun.contains(print.contents())
        || (skips == Skips.TAKEN && begun.contains(print.path()))) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "A `varve load` of %s has not finished, so the table may have some of its rows. Finish that load, or backfill the file's interval"
              .formatted(digests.uriOf(file)));
    }
  }

  private boolean skip(@Nullable TakenFiles taken) {
    if (taken != null) {
      used.add(taken.commit());
      skipped++;
    }
    return taken != null;
  }

  private void requireUnchanged(int file, @Nullable TakenFiles earlier) {
    if (earlier != null && skips == Skips.TAKEN) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "%s has changed since %s took it, so its rows could count twice. To correct them, move it away and backfill their interval. If it has only new rows, give \"allowChanged\": true"
              .formatted(digests.uriOf(file), earlier.taker()));
    }
  }

  @Override
  public CompletableFuture<?> here(List<WorkerApi.FileRange> piece) {
    return files.digest(piece).thenAcceptAsync(found -> add(piece, found), context.loop());
  }

  @Override
  public WorkerApi.Split describe(List<WorkerApi.FileRange> piece) {
    return new WorkerApi.Split(work.lock(), job.spec(), List.of(), Slots.ALL, piece, true);
  }

  @Override
  public CompletableFuture<?> take(List<WorkerApi.FileRange> piece, WorkerApi.Uploaded output) {
    return CompletableFuture.runAsync(
        () -> add(piece, Objects.requireNonNull(output.digests())), context.loop());
  }

  private void add(List<WorkerApi.FileRange> piece, List<Long> found) {
    for (int i = 0; i < piece.size(); i++) {
      sums[piece.get(i).file()] += found.get(i);
    }
  }
}
