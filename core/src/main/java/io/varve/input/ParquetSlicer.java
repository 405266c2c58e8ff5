package io.varve.input;

import com.google.common.base.Throwables;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.values.BadValue;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Cuts Parquet's columns into slices. Whoever reads a slice fits its values to the table. */
final class ParquetSlicer {
  /** A slice ends at a multiple of this, which is few enough that long strings fit in memory. */
  private static final int STEP_ROWS = 4_096;

  /** Where those rows are very long, this much text ends a slice sooner. */
  private static final int MAX_TEXT_BYTES = 4 * RowFile.SLICE_BYTES;

  /** Whoever reads a slice holds its text as strings, as a batch and as a request. */
  private static final int COPIES_OF_TEXT = 3;

  /** Row groups up to this size are read whole, and larger ones column by column. */
  private static final int SMALL_GROUP_BYTES = 8 << 20;

  private static final int LEAST_BLOCK_BYTES = 64 << 10;

  /**
   * Nested values are spelled out for each row, also those that a dictionary repeats. So this much
   * of them ends a slice at any row.
   */
  private static final int MAX_SPELLED_BYTES = 16 << 20;

  /** Columns that are inflated side by side need a buffer each, so the limit must be far off. */
  private static final int ROOM_FOR_HELPERS = 8;

  private static final int MAX_HELPERS = 16;

  /** Rows that lie within one page of each column, from an index of each. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Run(long firstRow, int rows, ParquetValues[] pages, int[] starts) {}

  /** A row group's chunks of the columns that are read, and the bytes that they span. */
  private record Group(long firstRow, long rows, List<ColumnMetaData> chunks) {
    long start() {
      return chunks.stream().mapToLong(ParquetLayout::startOf).min().orElse(0);
    }

    long end() {
      return chunks.stream().mapToLong(ParquetLayout::endOf).max().orElse(0);
    }
  }

  /** What fills one of the table's columns. */
  private record Field(int column, ParquetNode node, List<ParquetNode> leaves) {}

  private interface Values {
    ParquetValues next() throws IOException;
  }

  private final ByteSource file;
  private final TableSchema table;
  private final List<Field> fields;
  private final List<ParquetNode> leaves;
  private final int sliceRows;
  private final long maxSpelledBytes;
  private final RowFile.Decoders slices;
  private final RowFile.Memory memory;
  private List<Run> runs = new ArrayList<>();
  private int rows;
  private long textBytes;
  private long spelledBytes;
  private long heldBytes;

  private ParquetSlicer(
      ByteSource file,
      TableSchema table,
      List<Field> fields,
      int sliceRows,
      RowFile.Decoders slices,
      RowFile.Memory memory) {
    this.file = file;
    this.table = table;
    this.fields = fields;
    leaves = fields.stream().flatMap(field -> field.leaves().stream()).toList();
    this.sliceRows = sliceRows;
    this.slices = slices;
    this.memory = memory;
    maxSpelledBytes = Math.min(MAX_SPELLED_BYTES, memory.limit() / 4);
  }

  /** Reads the row groups that start in the part. */
  static void slice(
      RowFile.Part part,
      InputLayout.Request request,
      int sliceRows,
      Function<InputLayout, RowFile.Decoders> slices,
      RowFile.Memory memory,
      @Nullable Executor helpers)
      throws IOException {
    try {
      FileMetaData footer = ParquetLayout.footerOf(part.file());
      ParquetSlicer slicer = of(part, footer, request, sliceRows, slices, memory);
      List<Group> groups = slicer.groupsOf(footer, part);
      long total = footer.getNum_rows();
      footer = null; // A large file's takes much of the heap.
      long held = slicer.mostHeldBytes(groups);
      memory.reserve(held);
      slicer.slice(groups, total, held < memory.limit() / ROOM_FOR_HELPERS ? helpers : null);
    } catch (VarveException | BadValue known) {
      throw known;
    } catch (StackOverflowError _) {
      throw VarveException.badInput(
          "its fields are nested too deeply to be read: leave the deepest out");
    } catch (OutOfMemoryError _) {
      throw memory.refusal();
    } catch (RuntimeException | LinkageError e) {
      throw new IOException("reading Parquet failed: " + e, e);
    }
  }

  private static ParquetSlicer of(
      RowFile.Part part,
      FileMetaData footer,
      InputLayout.Request request,
      int sliceRows,
      Function<InputLayout, RowFile.Decoders> slices,
      RowFile.Memory memory)
      throws IOException {
    var source =
        new ParquetFields(
            part.file(),
            footer,
            bytes -> {
              if (bytes > memory.limit()) {
                throw memory.refusal();
              }
            });
    InputLayout layout = source.layOut(request);
    List<Field> fields = new ArrayList<>();
    source
        .columns(layout, part.partitions().columnsOf(layout))
        .forEach((column, node) -> {
          if (node.isNested() && layout.input().columns().get(column).nested() == null) {
            throw new BadValue(
                    "a list, a map or a struct does not fit in a column of this type: use json, string[] or long[]")
                .inColumn(layout.names().get(column));
          }
          fields.add(new Field(column, node, node.leaves().toList()));
        });
    return new ParquetSlicer(
        part.file(), layout.input(), fields, sliceRows, slices.apply(layout), memory);
  }

  private List<Group> groupsOf(FileMetaData footer, RowFile.Part part) {
    List<Group> groups = new ArrayList<>();
    long firstRow = 0;
    for (RowGroup each : footer.getRow_groups()) {
      var group =
          new Group(
              firstRow,
              each.getNum_rows(),
              leaves.stream().map(leaf -> ParquetLayout.chunkOf(file, each, leaf)).toList());
      long start = Math.min(group.start(), file.size() - 1);
      if (group.rows() > 0 && start >= part.from() && start < part.to()) {
        groups.add(group);
      }
      firstRow += group.rows();
    }
    return groups;
  }

  /** If each chunk is one page: two of each column, and the buffer in which one is inflated. */
  private long mostHeldBytes(List<Group> groups) {
    LongSummaryStatistics largest =
        IntStream.range(0, leaves.size())
            .mapToLong(i ->
                groups.stream()
                    .mapToLong(group -> group.chunks().get(i).getTotal_uncompressed_size())
                    .reduce(0, Math::max))
            .summaryStatistics();
    return 2 * largest.getSum() + Math.max(0, largest.getMax());
  }

  private void slice(List<Group> groups, long total, @Nullable Executor helpers)
      throws IOException {
    RangeStream stream = null;
    for (Group group : groups) {
      long length = group.end() - group.start();
      if (length > SMALL_GROUP_BYTES) {
        slice(
            group,
            total,
            helpers,
            chunk -> {
              long share = SMALL_GROUP_BYTES * chunk.getTotal_compressed_size() / length;
              return new BufferedInputStream(
                  new RangeStream(
                      file,
                      ParquetLayout.startOf(chunk),
                      ParquetLayout.endOf(chunk),
                      (int) Math.max(share, LEAST_BLOCK_BYTES)));
            });
        continue;
      }
      long gap = stream == null ? -1 : group.start() - stream.position();
      if (stream == null
          || gap < 0
          || gap > SMALL_GROUP_BYTES
          || group.end() > groups.getLast().end()) {
        stream =
            new RangeStream(
                file,
                group.start(),
                Math.max(group.end(), groups.getLast().end()),
                file.blockBytes());
      }
      stream.skipNBytes(group.start() - stream.position());
      byte[] bytes = new byte[(int) length];
      new DataInputStream(stream).readFully(bytes);
      long start = group.start();
      slice(
          group,
          total,
          helpers,
          chunk ->
              new ByteArrayInputStream(
                  bytes,
                  (int) (ParquetLayout.startOf(chunk) - start),
                  (int) chunk.getTotal_compressed_size()));
    }
    endSlice(total);
  }

  private void slice(
      Group group,
      long total,
      @Nullable Executor helpers,
      Function<ColumnMetaData, InputStream> bytes)
      throws IOException {
    heldBytes = 0;
    List<Values> readers = readersOf(group, bytes);
    ParquetValues[] pages = new ParquetValues[readers.size()];
    int[] starts = new int[readers.size()];
    int step = Math.min(STEP_ROWS, sliceRows);
    for (long done = 0; done < group.rows(); ) {
      boolean full = false;
      int count = (int) Math.min(step - rows % step, group.rows() - done);
      turnPages(readers, pages, starts, group.rows() < STEP_ROWS ? null : helpers);
      for (int i = 0; i < pages.length; i++) {
        count = Math.min(count, pages[i].size() - starts[i]);
      }
      long[] text = textOf(pages, starts, count);
      while (count > 1 && textBytes + LongStream.of(text).sum() > MAX_TEXT_BYTES) {
        count /= 2;
        text = textOf(pages, starts, count);
        full = true;
      }
      runs.add(new Run(group.firstRow() + done, count, pages.clone(), starts.clone()));
      for (int i = 0; i < pages.length; i++) {
        textBytes += text[i];
        spelledBytes += fields.get(i).node().isNested() ? text[i] : 0;
        starts[i] += count;
      }
      rows += count;
      done += count;
      if (full
          || textBytes > MAX_TEXT_BYTES
          || spelledBytes >= maxSpelledBytes
          || (rows % step == 0 && (rows >= sliceRows || textBytes >= RowFile.SLICE_BYTES))) {
        endSlice(total);
      }
    }
  }

  /**
   * Replaces the pages that have ended. After a short one, a helper would cost more than it saves.
   */
  private static void turnPages(
      List<Values> readers, ParquetValues[] pages, int[] starts, @Nullable Executor helpers)
      throws IOException {
    List<CompletableFuture<Void>> helped = new ArrayList<>();
    try {
      for (int i = 0; i < pages.length; i++) {
        int column = i;
        if (pages[i] != null && starts[i] < pages[i].size()) {
          continue;
        }
        if (helpers != null
            && helped.size() < MAX_HELPERS
            && (pages[i] == null || starts[i] >= STEP_ROWS)) {
          helped.add(
              CompletableFuture.runAsync(
                  () -> pages[column] = nextOf(readers.get(column)), helpers));
        } else {
          pages[i] = readers.get(i).next();
        }
        starts[i] = 0;
      }
    } finally {
      helped.forEach(each -> each.exceptionally(_ -> null).join());
    }
    for (CompletableFuture<Void> each : helped) {
      if (each.isCompletedExceptionally()) {
        Throwable failure = each.exceptionNow();
        Throwables.throwIfUnchecked(failure);
        throw (IOException) failure;
      }
    }
  }

  private static ParquetValues nextOf(Values reader) {
    try {
      return reader.next();
    } catch (IOException failure) {
      throw new CompletionException(failure);
    }
  }

  private static long[] textOf(ParquetValues[] pages, int[] starts, int count) {
    return IntStream.range(0, pages.length)
        .mapToLong(i -> pages[i].textBytes(starts[i], count))
        .toArray();
  }

  private List<Values> readersOf(Group group, Function<ColumnMetaData, InputStream> bytes)
      throws IOException {
    Iterator<ColumnMetaData> chunks = group.chunks().iterator();
    List<Values> readers = new ArrayList<>();
    for (Field field : fields) {
      List<ParquetPages> pages = new ArrayList<>();
      for (ParquetNode leaf : field.leaves()) {
        ColumnMetaData chunk = chunks.next();
        pages.add(new ParquetPages(leaf, chunk, bytes.apply(chunk), this::hold));
      }
      readers.add(
          field.node().isNested()
              ? spelled(
                  new ParquetNest(
                      field.column(),
                      field.node(),
                      field.leaves(),
                      pages,
                      new RowAssembler(table, TimeWindow.ANY),
                      group.firstRow(),
                      group.rows()))
              : () ->
                  ParquetValues.of(field.column(), field.leaves().getFirst(), pages.getFirst()));
    }
    return readers;
  }

  /** The pages of all nested columns together are a small part of a slice, but for huge rows. */
  private Values spelled(ParquetNest nest) {
    long nested = fields.stream().filter(field -> field.node().isNested()).count();
    long pageChars = Math.ceilDiv(maxSpelledBytes, 8 * nested);
    long[] held = {0};
    return () -> {
      ParquetValues page = nest.next(pageChars);
      long bytes = page.textBytes(0, page.size());
      hold(bytes - held[0]);
      held[0] = bytes;
      return page;
    };
  }

  private synchronized void hold(long moreBytes) {
    heldBytes += moreBytes;
    if (heldBytes + textBytes > memory.limit()) {
      throw memory.refusal();
    }
    memory.hold(heldBytes);
  }

  private void endSlice(long total) {
    List<Run> slice = runs;
    if (rows > 0) {
      if (textBytes > 2L * RowFile.SLICE_BYTES) {
        memory.hold(heldBytes + COPIES_OF_TEXT * textBytes);
      }
      slices.accept(
          row -> decode(slice, row),
          rows,
          (double) (slice.getLast().firstRow() + slice.getLast().rows()) / total);
    }
    runs = new ArrayList<>();
    rows = 0;
    textBytes = 0;
    spelledBytes = 0;
  }

  private static void decode(List<Run> slice, RowAssembler row) {
    IdentityHashMap<byte[][], ParquetValues.Fitted> fitted = new IdentityHashMap<>();
    for (Run run : slice) {
      for (int done = 0; done < run.rows(); ) {
        int first = row.builder().rows();
        try {
          done += decode(run, done, run.rows() - done, row, fitted);
        } catch (BadValue _) {
          row.discardFrom(first, first + run.rows() - done);
          decodeOneByOne(run, done, row, fitted);
          done = run.rows();
        }
      }
    }
  }

  /** Finds the first row that is bad. */
  private static void decodeOneByOne(
      Run run, int from, RowAssembler row, IdentityHashMap<byte[][], ParquetValues.Fitted> fitted) {
    for (int index = from; index < run.rows(); ) {
      try {
        index += decode(run, index, 1, row, fitted);
      } catch (BadValue bad) {
        throw BatchReader.badRow(run.firstRow() + index + 1, bad.getMessage());
      }
    }
  }

  /** Says how many rows it took, which are fewer if a piece has ended. */
  private static int decode(
      Run run,
      int from,
      int count,
      RowAssembler row,
      IdentityHashMap<byte[][], ParquetValues.Fitted> fitted) {
    for (int i = 0; i < run.pages().length; i++) {
      run.pages()[i].put(run.starts()[i] + from, count, row, fitted);
    }
    int ended = row.endRows(count);
    if (ended < count) {
      fitted.clear();
    }
    return ended;
  }
}
