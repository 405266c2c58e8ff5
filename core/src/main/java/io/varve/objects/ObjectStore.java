package io.varve.objects;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Blocking, thread-safe storage of whole objects under keys such as {@code a/b/c}.
 *
 * <p>A put that returns is durable, and readers see all of it or none. A missing object is {@code
 * NOT_FOUND}, a range that runs past an object's end is {@code DAMAGED}, as is an object that
 * {@linkplain ReadErrors alone cannot be read}, and any other failure of the storage is {@code
 * UNAVAILABLE}, after which a put or delete may or may not have happened.
 */
public interface ObjectStore {
  /** The small object that every cluster's storage holds, so reading it shows that reads work. */
  String ID_KEY = "meta/cluster-id";

  /** One line of a listing. */
  record ObjectInfo(String key, long size, Instant modified) {}

  /**
   * A put that has not ended, as after a crash. No listing of objects shows what it holds.
   *
   * @param begun null if the storage does not say
   */
  record Unfinished(String key, String id, @Nullable Instant begun) {}

  void put(String key, byte[] contents);

  /** Uploads a copy of the whole file, which stays the caller's. */
  void put(String key, FileChannel file);

  /** Whether this call created the object. Of several racing calls at most one does. */
  boolean putIfAbsent(String key, byte[] contents);

  /**
   * The same for the next link of a chain. A folder takes it only if it holds the earlier one at
   * that moment, since a copy may come to lie at its path at any other.
   */
  default boolean putIfAbsentAfter(String earlierKey, String key, byte[] contents) {
    return putIfAbsent(key, contents);
  }

  /** For small objects, since its time limit can't allow for the size. */
  byte[] get(String key);

  byte[] get(String key, long offset, int length);

  /**
   * The same without waiting. What follows the result must not block, since it may run on a thread
   * that serves many requests.
   *
   * @param blocking starts each task at once, for a request that needs a thread to wait on
   */
  default CompletableFuture<byte[]> fetch(String key, long offset, int length, Executor blocking) {
    return CompletableFuture.supplyAsync(() -> get(key, offset, length), blocking);
  }

  /** An object's length in bytes. */
  default long size(String key) {
    return get(key).length;
  }

  /** Whether a small object exists. */
  default boolean has(String key) {
    try {
      get(key);
      return true;
    } catch (VarveException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Takes the place that now holds a small object for the storage. A folder takes no upload until
   * then, and afterwards any other folder at its path is an outage, unless it holds that object
   * too.
   */
  default void adopt(String key) {}

  /** The same, but a copy of the folder is an outage too, whatever it holds. */
  default void adoptExactly(String key) {}

  /** Whether the storage is a folder, and its path does not lead to the one that was adopted. */
  default boolean isAway() {
    return false;
  }

  /** Writes a range to {@code target}, replacing it. A failure may leave part of it there. */
  void download(String key, long offset, long length, Path target);

  /** Where an object would be, if this storage keeps files that can be read in place. */
  default Optional<Path> localFile(String key) {
    return Optional.empty();
  }

  /** Every object whose key starts with {@code prefix}, in key order. */
  List<ObjectInfo> list(String prefix);

  /** Whether {@link #list} takes a prefix that ends inside a name, and costs only what it finds. */
  default boolean listsPartsOfFolders() {
    return false;
  }

  /** At least those whose keys start with {@code prefix}. */
  default List<Unfinished> unfinished(String prefix) {
    return List.of();
  }

  /** Frees what an upload holds, and makes it fail if it is still running. It may have ended. */
  default void abort(Unfinished upload) {}

  /** Deleting a missing object succeeds. */
  void delete(String key);
}
