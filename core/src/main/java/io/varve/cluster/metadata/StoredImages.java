package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.catalog.CatalogImage;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Numbered copies of the whole catalog in one folder of object storage. */
public record StoredImages(ObjectStore objects, String prefix) {
  private static final int PIECE_BYTES = 8 << 20;

  /** One copy. */
  public record Stored(long number, long bytes, Instant taken) {}

  /** The leader's backups, numbered by commit. */
  public static StoredImages backups(ObjectStore objects) {
    return new StoredImages(objects, "meta/backups/");
  }

  /** The states that restores began with, numbered by incarnation. */
  public static StoredImages beginnings(ObjectStore objects) {
    return new StoredImages(objects, "meta/incarnations/");
  }

  /** Lowest number first. */
  public List<Stored> list() {
    return objects.list(prefix).stream().map(this::describe).toList();
  }

  private Stored describe(ObjectInfo info) {
    long number = Long.parseLong(info.key().substring(prefix.length()));
    return new Stored(number, info.size(), info.modified());
  }

  public CatalogImage read(long number) {
    String key = key(number);
    // Some kinds of bucket list only by a prefix that ends in a slash.
    long size =
        list().stream().filter(each -> each.number() == number).mapToLong(Stored::bytes).sum();
    try (InputStream in = new FragmentStream(n -> piece(key, size, (long) n * PIECE_BYTES))) {
      return CatalogImage.readFrom(in);
    } catch (IOException | RuntimeException e) {
      VarveException cause = VarveException.of(e);
      throw cause.code() == ErrorCode.UNAVAILABLE
          ? cause
          : new VarveException(
              ErrorCode.DAMAGED, key + " is missing or damaged: " + cause.getMessage(), e);
    }
  }

  private byte[] piece(String key, long size, long offset) {
    return offset >= size
        ? new byte[0]
        : objects.get(key, offset, (int) Math.min(PIECE_BYTES, size - offset));
  }

  /** Uploads an image by way of a local file, which it then deletes. */
  public void write(long number, CatalogImage image, Path scratch) throws IOException {
    try {
      try (OutputStream out = Files.newOutputStream(scratch)) {
        image.writeTo(out);
      }
      objects.put(key(number), scratch);
    } finally {
      Files.deleteIfExists(scratch);
    }
  }

  public void delete(long number) {
    objects.delete(key(number));
  }

  private String key(long number) {
    return prefix + "%019d".formatted(number);
  }
}
