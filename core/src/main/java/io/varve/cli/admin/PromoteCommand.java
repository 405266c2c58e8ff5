package io.varve.cli.admin;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cli.node.NodeFile;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.recovery.Follower;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Promotion;
import io.varve.meta.recovery.PromotionReport;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "promote",
    description = "Makes a standby a cluster of its own, and reports which commits it lacks.")
public final class PromoteCommand implements Callable<Integer> {
  /** The original may be what is down, and a promotion must not wait for that. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Parameters(paramLabel = "LOCATION", description = "The standby's object storage.")
  String location = "";

  @Option(
      names = "--from",
      paramLabel = "LOCATION",
      description =
          "The original's object storage. If it answers, the standby first catches up with it.")
  @Nullable String from;

  @Option(names = "--dry-run", description = "Only report, after reading every file.")
  boolean dryRun;

  @Option(names = "--accept-loss", description = "Go on although the standby lacks files.")
  boolean acceptLoss;

  @Override
  public Integer call() {
    ObjectStore standby = ObjectStores.openExisting(NodeFile.absolute(location));
    if (standby.has(UnfinishedCopy.ORIGIN)) {
      standby.adopt(UnfinishedCopy.ORIGIN);
    }
    Promotion promotion = new Promotion(standby, acceptLoss);
    ObjectStore original = from == null ? null : reach(from, promotion);
    if (original != null && !dryRun) {
      catchUp(new Follower(original, standby, false, Clock.SYSTEM));
    }
    PromotionReport report = dryRun ? promotion.preview() : promotion.run();
    report.lines(original == null ? null : historyOf(original)).forEach(System.out::println);
    System.out.println(
        dryRun
            ? "Nothing was changed."
            : "Promoted. Start new nodes, on empty folders, with --objects "
                + NodeFile.absolute(location));
    return dryRun && !report.faults().isEmpty() ? 1 : 0;
  }

  private static @Nullable ObjectStore reach(String location, Promotion promotion) {
    ObjectStore original = ObjectStores.openExisting(NodeFile.absolute(location));
    try {
      soon(() -> promotion.requireStandbyOf(original));
      return original;
    } catch (VarveException e) {
      if (e.code() == ErrorCode.CONFLICT) {
        throw e;
      }
      System.out.println("The original cannot be read: " + e.getMessage());
      return null;
    }
  }

  /** A round that is given up goes on until the promotion stops it, as any follower's does. */
  private static void catchUp(Follower follower) {
    try {
      soon(follower::round);
    } catch (VarveException e) {
      System.out.println("The standby could not catch up: " + e.getMessage());
    }
  }

  private static @Nullable History historyOf(ObjectStore original) {
    try {
      return resultOf(() -> History.read(original));
    } catch (VarveException e) {
      System.out.println("The original cannot be read: " + e.getMessage());
      return null;
    }
  }

  private static void soon(Runnable work) {
    var _ =
        resultOf(() -> {
          work.run();
          return true;
        });
  }

  private static <T> T resultOf(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, Thread::startVirtualThread)
          .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TimeoutException
          ? new VarveException(ErrorCode.UNAVAILABLE, "It took over " + PATIENCE.toSeconds() + " s")
          : VarveException.of(e);
    }
  }
}
