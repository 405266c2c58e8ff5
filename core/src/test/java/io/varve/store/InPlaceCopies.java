package io.varve.store;

import io.varve.segment.Segment;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.PageSource;
import io.varve.store.cache.LocalCopies;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/** Reads a directory's whole objects through checked pages, as a store reads its copies of them. */
record InPlaceCopies(Path objects, PagePool pages) implements LocalCopies {
  private record Source(Path file) implements PageSource {
    @Override
    public void read(long position, ByteBuffer into) throws IOException {
      try (FileChannel channel = FileChannel.open(file)) {
        PageSource.readFully(channel, position, into);
      }
    }

    @Override
    public void replace() {
      throw new IllegalStateException(file + " changed during the run");
    }

    @Override
    public boolean retired() {
      return false;
    }
  }

  @Override
  public Segment open(StoredSegment stored) {
    FileRef file = stored.file();
    try {
      return Segment.open(pages.open(new Source(objects.resolve(file.key())), file.length()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<Segment> openSmall(List<StoredSegment> segments) {
    return segments.stream().map(this::open).toList();
  }

  @Override
  public void remove(FileRef file) {}
}
