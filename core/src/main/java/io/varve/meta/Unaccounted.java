package io.varve.meta;

import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the uploads that the catalog does not know of, without holding a list of all the others.
 */
record Unaccounted(ObjectStore objects, Supplier<CatalogImage> catalog) {
  /** About how many objects a turn lists, unless one slice has more. */
  private static final int OBJECTS_A_TURN = 20_000;

  private static final int PARALLEL_LISTINGS = 8;

  List<ObjectInfo> all() {
    return listsAllAtOnce() ? under(ObjectKeys.PREFIX) : underEach(ObjectKeys.SLICES.stream());
  }

  /** Those in a part of the names. Consecutive turns go round them all. */
  List<ObjectInfo> inTurn(long turn) {
    if (listsAllAtOnce()) {
      return all();
    }
    int slices = ObjectKeys.SLICES.size();
    long each =
        Math.ceilDiv(slices * OBJECTS_A_TURN, Math.max(OBJECTS_A_TURN, catalog.get().objects()));
    return underEach(
        LongStream.range(turn * each, (turn + 1) * each)
            .mapToObj(n -> ObjectKeys.SLICES.get(Math.floorMod(n, slices))));
  }

  private boolean listsAllAtOnce() {
    return !objects.listsPartsOfFolders() || catalog.get().objects() <= OBJECTS_A_TURN;
  }

  private List<ObjectInfo> underEach(Stream<String> prefixes) {
    return prefixes
        .gather(Gatherers.mapConcurrent(PARALLEL_LISTINGS, this::under))
        .flatMap(List::stream)
        .toList();
  }

  private List<ObjectInfo> under(String prefix) {
    List<ObjectInfo> uploads = objects.list(prefix);
    CatalogImage image = catalog.get();
    return uploads.stream().filter(upload -> image.unaccounted(upload.key())).toList();
  }
}
