package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.objects.ObjectStore;
import io.varve.transport.Protocols;
import java.nio.file.Files;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster a node belongs to. The first metadata replica draws an id and keeps it in object
 * storage. It goes into the catalog too, and each replica keeps a copy that it can read before its
 * log. Nodes refuse calls that name another.
 */
public final class Identity {
  /** The copy in a replica's folder. */
  public static final String FILE = "cluster-id";

  private static final String KEY = ObjectStore.ID_KEY;

  private final CompletableFuture<String> refusal = new CompletableFuture<>();
  private final Protocols protocols = new Protocols();
  private volatile @Nullable UUID cluster;

  /** Null if the storage has none. Blocks. */
  public static @Nullable UUID storedIn(ObjectStore objects) {
    try {
      return parse(new String(objects.get(KEY), UTF_8), KEY);
    } catch (VarveException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw e;
    }
  }

  /** Null if the storage has none, or a damaged one. Blocks. */
  public static @Nullable UUID readableIn(ObjectStore objects) {
    try {
      return storedIn(objects);
    } catch (VarveException e) {
      if (e.code() == ErrorCode.DAMAGED) {
        return null;
      }
      throw e;
    }
  }

  /** Whether the storage has the id of some other cluster, and not a damaged copy of this one. */
  public static boolean isAnothers(ObjectStore objects, UUID id) {
    UUID stored = readableIn(objects);
    return stored != null && !resemble(stored, id);
  }

  /** Puts an id in the place of a damaged one. Blocks. */
  public static void mendIn(ObjectStore objects, UUID id) {
    if (objects.has(KEY) && !id.equals(readableIn(objects)) && !isAnothers(objects, id)) {
      objects.adopt(KEY);
      objects.put(KEY, (id + "\n").getBytes(UTF_8));
    }
  }

  /** Two ids that were drawn differ in about 61 bits, and never in as few as a byte has. */
  private static boolean resemble(UUID one, UUID other) {
    return Long.bitCount(one.getMostSignificantBits() ^ other.getMostSignificantBits())
            + Long.bitCount(one.getLeastSignificantBits() ^ other.getLeastSignificantBits())
        <= Byte.SIZE;
  }

  /**
   * Gives the storage that id, or a new one, unless it has one, and returns the one that it has.
   * Blocks.
   */
  public static UUID establishIn(ObjectStore objects, @Nullable UUID id) {
    objects.putIfAbsent(KEY, ((id == null ? UUID.randomUUID() : id) + "\n").getBytes(UTF_8));
    return parse(new String(objects.get(KEY), UTF_8), KEY);
  }

  /** Takes the place that holds the id for the storage, from now on. Blocks. */
  public static void adopt(ObjectStore objects) {
    objects.adopt(KEY);
  }

  /** Whether the storage is a folder that is not there, or has no metadata. */
  public static boolean isNowhere(ObjectStore objects) {
    return objects.localFile(KEY).filter(id -> Files.notExists(id.resolveSibling(""))).isPresent();
  }

  /** Reads an id as it is stored. */
  public static UUID parse(String text, String source) {
    try {
      return UUID.fromString(text.strip());
    } catch (IllegalArgumentException e) {
      throw new VarveException(ErrorCode.DAMAGED, source + " does not hold a cluster's id", e);
    }
  }

  /** Says how storage with the id {@code found} is not that of the cluster {@code expected}. */
  public static String wrongStorage(String location, @Nullable UUID found, UUID expected) {
    String holds =
        found == null
            ? "holds no cluster's id"
            : found.equals(expected) ? "is only a copy of it" : "belongs to cluster " + found;
    return "This node needs the object storage of cluster %s, but %s %s. Check the objects setting, and that the share is mounted."
        .formatted(expected, location, holds);
  }

  /** Null until the node has joined. */
  public @Nullable UUID cluster() {
    return cluster;
  }

  public Protocols protocols() {
    return protocols;
  }

  public void join(UUID id) {
    cluster = id;
  }

  /** Tells the process that this node must not run, and why. */
  public void refuse(String reason) {
    refusal.complete(reason);
  }

  CompletableFuture<String> refusal() {
    return refusal;
  }
}
