package io.varve.store.scan;

import io.varve.base.Loop;
import io.varve.cluster.api.ScanRequest;
import io.varve.schema.ShardRange;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.store.replica.FollowedShards;
import io.varve.store.replica.TableReplica;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the table image that answers a request. */
final class ImageFinder {
  /** How long a request waits for a commit that object storage holds up. */
  private static final Duration STORAGE_WAIT = Duration.ofSeconds(2);

  /** How often a request that waits for its commit looks whether that is still of use. */
  private static final Duration COMMIT_WAIT = Duration.ofMillis(400);

  private final Loop loop;
  private final Images images;
  private final SegmentCache cache;

  ImageFinder(Loop loop, Images images, SegmentCache cache) {
    this.loop = loop;
    this.images = images;
    this.cache = cache;
  }

  /** The image that this store has published of the request's commit and shards, if any. */
  @Nullable TableImage held(ScanRequest request) {
    TableImage image =
        images.find(
            request.query().commit(),
            new Images.Key(request.query().table(), request.range().stripes()));
    return image == null || (request.slots() & ~image.slots()) != 0 ? null : image;
  }

  /**
   * Waits for that image, and gives null if it will not come in time. A store that is only slow
   * lets the request wait: an ad hoc image would slow it further. One that storage holds up may
   * never get there, and such an image either answers or names the cause.
   */
  CompletableFuture<@Nullable TableImage> await(ScanRequest request, long arrivedAt) {
    long table = request.query().table();
    long commit = request.query().commit();
    return images
        .await(status -> status.reached(table, commit), COMMIT_WAIT)
        .thenCompose(status -> {
          TableImage image = held(request);
          if (image != null) {
            return CompletableFuture.completedFuture(image);
          }
          Duration waited = Duration.ofNanos(loop.nanos() - arrivedAt);
          boolean hopeless =
              status.epochs().progress().waitsForStorage() && waited.compareTo(STORAGE_WAIT) > 0;
          boolean wanted = waited.toMillis() < request.query().timeoutMillis() && !hopeless;
          return wanted && !status.reached(table, commit) && images.expects(commit)
              ? await(request, arrivedAt)
              : CompletableFuture.<@Nullable TableImage>completedFuture(null);
        });
  }

  /** An image of the committed files in a view that came with a request. */
  TableImage adHoc(ShardRange range, TableView table) {
    FollowedShards share = new FollowedShards(table.schema().keyColumn(), range);
    return TableReplica.ofCommittedFiles(table, share, cache, loop);
  }
}
