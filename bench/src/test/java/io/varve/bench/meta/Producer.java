package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.bench.rig.Processes;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Pushes numbered batches, and remembers which were acknowledged. */
final class Producer {
  static final String ID = "producer";

  private final MetaUser user;
  private final TableView table;
  private final List<String> acknowledged = new ArrayList<>();
  private long commit;

  Producer(MetaUser user) {
    this.user = user;
    this.table = user.createTable();
  }

  /** The files in a timeline's table, with one element for each segment. */
  static List<String> filesOf(Timeline timeline) {
    return timeline.requireTable(MetaUser.TABLE).buckets().stream()
        .flatMap(bucket -> bucket.committed().stream())
        .map(entry -> entry.stored().file().key())
        .toList();
  }

  /** The commit of the latest acknowledged batch. */
  long commit() {
    return commit;
  }

  List<String> acknowledged() {
    return List.copyOf(acknowledged);
  }

  void push(int batches) {
    IntStream.range(0, batches).forEach(_ -> push(user.segment(0)));
  }

  /** Sends one batch until its outcome is known. */
  void push(StoredSegment segment) {
    Command command = next(segment);
    Processes.await("an acknowledgement", MetaCluster.PATIENCE, () -> attempt(command));
    acknowledged.add(segment.file().key());
  }

  /** Sends a batch that is not expected to be acknowledged. */
  CompletableFuture<Outcome> offer() {
    var batch = new Command.Batch(null, 0, 0, List.of());
    return user.meta()
        .submit(new Command.Push(MetaUser.request(), MetaUser.TABLE, table.id(), List.of(batch)));
  }

  private Command next(StoredSegment segment) {
    var batch = new Command.Batch(ID, acknowledged.size(), 0, List.of(segment));
    return new Command.Push(MetaUser.request(), MetaUser.TABLE, table.id(), List.of(batch));
  }

  private boolean attempt(Command command) {
    try {
      Outcome outcome =
          user.meta().submit(command, Outcome.Each.class).join().outcomes().getFirst();
      commit = outcome.expect(Outcome.Pushed.class).commit();
      return true;
    } catch (CompletionException e) {
      assertThat(VarveException.of(e).code()).as(e.toString()).isEqualTo(ErrorCode.NO_QUORUM);
      return false;
    }
  }

  void assertNothingLostOrDoubled() {
    push(1);
    assertThat(filesOf(user.awaitCommit(commit))).containsExactlyInAnyOrderElementsOf(acknowledged);
    // The feed has carried on from before any fault, so ask the leader's own catalog too.
    assertThat(user.meta().positions(MetaUser.TABLE).join().producers())
        .containsEntry(ID, (long) acknowledged.size());
  }
}
