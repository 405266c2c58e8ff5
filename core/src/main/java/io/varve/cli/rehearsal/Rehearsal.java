package io.varve.cli.rehearsal;

import io.varve.base.TimeSlices;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import io.varve.transport.ClusterKey;
import io.varve.writer.stream.DryRun;
import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.compress.Compression;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does made-up work in this JVM for a few seconds, and throws it away. It shares nothing with the
 * real node but code, which a JVM runs tens of times slower until it has compiled it.
 *
 * @param folder is deleted before and after
 */
public record Rehearsal(Path folder, Duration limit) {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** Past this, a rehearsal that has not ended is left to end by itself. */
  private static final Duration OVERTIME = Duration.ofSeconds(5);

  /** Its threads' failures and log lines are not the node's. */
  private static final ThreadGroup THREADS =
      new ThreadGroup("rehearsal") {
        @Override
        public void uncaughtException(Thread thread, Throwable failure) {
          // Parts that are closing trip over each other. Any earlier harm fails a query.
        }
      };

  private static final int NICENESS = 5;
  private static final int ENOUGH_COMMITS = 60;
  private static final Duration FETCH_TIME = Duration.ofMillis(5);

  /** Made-up work, which tells how much of it was done before it clears up. */
  private interface Work {
    void until(BooleanSupplier timeIsUp, Consumer<String> done) throws Exception;
  }

  /**
   * Runs a node of each role and queries them. Tells whether all went well.
   *
   * @param denseRows how many rows the last whole hour has
   */
  public boolean ofCluster(
      int queries,
      int denseRows,
      @Nullable ClusterKey key,
      Function<NodeContext, RoleNode> startRole) {
    return run((timeIsUp, done) -> {
      try (Cast cast = new Cast(folder, key, startRole)) {
        done.accept(new Play(cast, queries, denseRows, timeIsUp).perform() + " made-up queries");
      }
    });
  }

  /** Runs only a writer's tasks, which costs far less. Tells whether all went well. */
  public boolean ofStream() {
    return run((timeIsUp, done) ->
        done.accept(readStream(ObjectStores.open(folder.toString()), timeIsUp)));
  }

  /** The same on S3, whose other calls it makes too. The environment must hold some credentials. */
  public boolean ofStreamOnS3() {
    return run((timeIsUp, done) -> {
      try (var bucket = new StandInBucket()) {
        ObjectStore objects = ObjectStores.open(bucket.location());
        String key = objects.list("").getFirst().key();
        var _ = objects.get(key);
        var _ = objects.fetch(key, 0, StandInBucket.LISTING.length, Runnable::run).join();
        objects.delete(key);
        done.accept(readStream(objects, timeIsUp));
      }
    });
  }

  private static String readStream(ObjectStore objects, BooleanSupplier timeIsUp)
      throws IOException {
    MadeUpTable table = MadeUpTable.NUMBERED;
    try (var broker = new StandInBroker(table::liveRow, FETCH_TIME, Compression.lz4().build())) {
      return DryRun.run(table.schema(), broker.stream(), objects, ENOUGH_COMMITS, timeIsUp)
          + " made-up commits";
    }
  }

  /** A failure is only logged, since the node can do without. */
  private boolean run(Work work) {
    long start = System.nanoTime();
    CompletableFuture<String> done = new CompletableFuture<>();
    Runnable whole =
        () -> {
          try (Closeable _ = () -> FileUtils.deleteFully(folder)) {
            FileUtils.deleteFully(folder);
            work.until(() -> System.nanoTime() - start >= limit.toNanos(), done::complete);
          } catch (Throwable failure) {
            done.completeExceptionally(failure);
          }
        };
    PrintStream log = System.err;
    System.setErr(new PrintStream(new Muffler(log), true, log.charset()));
    var threads = Thread.ofPlatform().group(THREADS).daemon().name("rehearsal").factory();
    Thread thread = TimeSlices.nice(NICENESS, threads).newThread(whole);
    thread.start();
    try {
      var _ = thread.join(limit.plus(OVERTIME));
      String amount = done.get(0, TimeUnit.SECONDS);
      LOG.info(
          "Warmed up on {} in {} ms",
          amount,
          Duration.ofNanos(System.nanoTime() - start).toMillis());
      return true;
    } catch (ExecutionException | TimeoutException failure) {
      LOG.warn(
          "The warm-up did not finish, so the first queries may be slow: {}", failure.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      System.setErr(log);
    }
    return false;
  }

  private static final class Muffler extends FilterOutputStream {
    Muffler(OutputStream log) {
      super(log);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      if (!THREADS.equals(Thread.currentThread().getThreadGroup())) {
        out.write(bytes, from, length);
      }
    }
  }
}
