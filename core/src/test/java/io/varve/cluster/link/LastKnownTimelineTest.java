package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.known.KnownBug;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new node that reaches no replica, on storage whose only backup names a store. */
final class LastKnownTimelineTest implements StoredLog, Rpc {
  private static final String STORE = "store:1";

  private final List<String> called = new CopyOnWriteArrayList<>();
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final CatalogImage backup;
  private CatalogImage last;

  @TempDir Path scratch;

  LastKnownTimelineTest() {
    Catalog catalog = new Catalog();
    catalog.apply(0, List.of(new Command.OpenSession(1, "store", Node.STORE, "http://s", STORE)));
    backup = catalog.image();
    last = backup;
  }

  private Timeline find() {
    StoredImages backups = StoredImages.backups(objects);
    backups.write(backup.timeline().commit(), backup, scratch.resolve("backup"));
    var replicas = new ReplicaAddresses(Map.of("meta-1", "meta-1:1"), "here", objects, this);
    return new LastKnownTimeline(replicas, this, backups, this).find();
  }

  @Test
  void asksTheNodesThatItsOwnHistoryNames() {
    assertThat(find().commit()).isEqualTo(last.timeline().commit());
    assertThat(called).contains(STORE);
  }

  @Test
  void leavesTheNodesOfTheClusterThatWasCopiedAlone() {
    last = backup.restored(0, List.of());

    assertThat(find().commit()).isEqualTo(last.timeline().commit());
    assertThat(called).doesNotContain(STORE);
  }

  @ParameterizedTest
  @CsvSource({"elsewhere, meta-1:1", "here, original:1", "elsewhere, original:1"})
  void callsNobodyThatAPlainCopyNames(String originalStorage, String originalReplica) {
    new Home(objects, originalStorage, List.of(originalReplica)).note();
    ReplicaAddresses.move(objects, "meta-1", "moved:1");

    assertThat(find()).isNull();
    new ReplicaAddresses(Map.of("meta-1", "meta-1:1"), "here", objects, this).lookForMoves();

    assertThat(called).containsOnly("meta-1:1");
  }

  /** The original ran a release that wrote no notes. */
  @Test
  @KnownBug(id = "N4537", failsWith = "calls from a copy")
  void norAnybodyThatACopyWithoutNotesNames() {
    ReplicaAddresses.move(objects, "meta-1", "original:1");

    new ReplicaAddresses(Map.of("meta-1", "copy:1"), "the copy", objects, this).lookForMoves();

    assertThat(called).as("calls from a copy").noneMatch(each -> each.startsWith("original:"));
  }

  @Test
  void isAtHomeIfOneOfItsReplicasHasServedItsStorage() {
    new Home(objects, "here", List.of("meta-1:1", "since-moved:1")).note();

    assertThat(find().commit()).isEqualTo(last.timeline().commit());
    assertThat(called).contains(STORE);
  }

  @Test
  @KnownBug(id = "N4319", failsWith = "moved:")
  void followsMovesOnStorageThatWasMovedAfterEveryReplica() {
    new Home(objects, "before", List.of("meta-1:1")).note();
    ReplicaAddresses.move(objects, "meta-1", "moved:1");
    new Home(objects, "here", List.of("moved:2")).note();

    new ReplicaAddresses(Map.of("meta-1", "meta-1:1"), "here", objects, this).lookForMoves();

    assertThat(called).contains("moved:2");
  }

  @Test
  void aCopyThatHasBecomeAClusterIsACopyAtItsOriginalsPlace() {
    new Home(objects, "here", List.of("meta-1:1")).note();
    new Home(objects, "elsewhere", List.of("standby:1")).takeOver();

    assertThat(find()).isNull();
  }

  @Override
  public long lastCommit() {
    return last.timeline().commit();
  }

  @Override
  public CatalogImage replay() {
    return last;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    called.add(address);
    return CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "Refused"));
  }
}
