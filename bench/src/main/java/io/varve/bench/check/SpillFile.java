package io.varve.bench.check;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A temporary file for the bodies that memory has no room for. It is thread-safe. */
final class SpillFile {
  private static final int FASTEST = 1;

  /** Where a body is, and its sizes there and in memory. */
  record Place(long offset, int stored, int plain) {}

  private final AtomicLong end = new AtomicLong();
  private @Nullable FileChannel file;

  Place write(byte[] body) {
    ByteBuffer stored = ByteBuffer.wrap(Zstd.compress(body, FASTEST));
    Place place = new Place(end.getAndAdd(stored.capacity()), stored.capacity(), body.length);
    try {
      while (stored.hasRemaining()) {
        file().write(stored, place.offset() + stored.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot keep an answer for its check", e);
    }
    return place;
  }

  byte[] read(Place place) {
    ByteBuffer stored = ByteBuffer.allocate(place.stored());
    try {
      while (stored.hasRemaining()) {
        if (file().read(stored, place.offset() + stored.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read an answer for its check", e);
    }
    return Zstd.decompress(stored.array(), place.plain());
  }

  /** Deletes all that was written. */
  synchronized void clear() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    file = null;
    end.set(0);
  }

  private synchronized FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("varve-answers", null), READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }
}
