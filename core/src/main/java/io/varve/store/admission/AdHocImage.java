package io.varve.store.admission;

import io.varve.base.Loop;
import io.varve.cluster.LiveCut;
import io.varve.cluster.ScanRequest;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.Surroundings;
import io.varve.store.image.TableImage;
import io.varve.store.replica.Share;
import io.varve.store.replica.TableReplica;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An image for one request, of a commit or of slots that this store does not follow. It is how any
 * store serves any segment: files are fetched on demand, and writers are asked there and then.
 */
final class AdHocImage {
  private static final Duration WRITER_WAIT = Duration.ofMillis(500);

  private final ScanRequest request;
  private final TableView table;
  private final TableReplica replica;
  private final CompletableFuture<TableImage> image = new CompletableFuture<>();

  private AdHocImage(
      Surroundings around, SegmentCache cache, ScanRequest request, TableView table) {
    this.request = request;
    this.table = table;
    Share share = new Share(table.schema().keyColumn(), request.slots());
    replica = new TableReplica(around, cache, share, () -> false, this::publishIfAllAnswered);
  }

  static CompletableFuture<TableImage> of(
      Surroundings around, SegmentCache cache, ScanRequest request, ScanRequest.View view) {
    Loop loop = around.loop();
    AdHocImage adHoc = new AdHocImage(around, cache, request, view.table());
    loop.execute(() -> {
      adHoc.replica.followWriters(adHoc.table, session -> find(view.nodes(), session));
      adHoc.publishIfAllAnswered();
      loop.schedule(WRITER_WAIT, adHoc::publish);
    });
    return adHoc.image;
  }

  private void publishIfAllAnswered() {
    // A cut may name a task that has nothing pending here, and short of it the answer is marked.
    LiveCut cut = request.cut();
    if (!replica.firstAnswerDueSince(Long.MIN_VALUE) && (cut == null || replica.reaches(cut))) {
      publish();
    }
  }

  private void publish() {
    if (!image.isDone()) {
      // The cache keeps released files for a while, and fetches them again if need be.
      TableImage published = replica.publish(table, request.query().commit(), 0);
      replica.close();
      image.complete(published);
    }
  }

  private static @Nullable Node find(List<Node> nodes, long session) {
    return nodes.stream().filter(node -> node.session() == session).findAny().orElse(null);
  }
}
