package io.varve.objects;

import io.varve.base.VarveException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads ranges of objects as {@link ObjectStore#fetch} does. */
public interface RangeReader {
  CompletableFuture<byte[]> fetch(String key, long offset, int length);

  /** Waits for the range. */
  default byte[] get(String key, long offset, int length) {
    try {
      return fetch(key, offset, length).join();
    } catch (CompletionException e) {
      throw VarveException.of(e);
    }
  }
}
