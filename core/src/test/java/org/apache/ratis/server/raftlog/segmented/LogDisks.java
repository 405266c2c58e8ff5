package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/**
 * Holds up the thread that writes a replica's log, as a hung disk would. It lives in Ratis's
 * package to put a task on that thread's queue, and must be made before the replicas start.
 */
public final class LogDisks implements AutoCloseable {
  private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queues =
      new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> mended = new CompletableFuture<>();

  @SuppressWarnings("unchecked") // Ratis passes its queue as an object.
  public LogDisks() {
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (replica, _, arguments) -> {
          queues.put(replica.toString(), (DataBlockingQueue<SegmentedRaftLog.Task>) arguments[0]);
          return true;
        });
  }

  public void hang(String replica) {
    Objects.requireNonNull(queues.get(replica)).offer(new Hang());
  }

  public void mend() {
    mended.complete(true);
  }

  @Override
  public void close() {
    mend();
    CodeInjectionForTesting.remove(SegmentedRaftLogWorker.RUN_WORKER);
  }

  private final class Hang extends SegmentedRaftLog.Task {
    @Override
    void execute() {
      mended.join();
    }

    @Override
    long getEndIndex() {
      return 0;
    }
  }
}
