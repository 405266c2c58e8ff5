package io.varve.worker.lake;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.WorkerApi;
import io.varve.output.ParquetEncoder;
import io.varve.schema.Column;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.worker.rewrite.RowWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Writes rows as drafts of Parquet files, in their order. For one thread, which it blocks. */
public final class ParquetFiles implements RowWriter {
  /** A group's page of longs is then the megabyte that readers expect. */
  private static final int GROUP_ROWS = 1 << 17;

  private static final int SHORT_BYTES = 64;
  private static final int LEAST_GROUPS_A_FILE = 4;

  private final ExportFolder folder;
  private final List<Column> columns;
  private final String mark;
  private final long fileBytes;
  private final Consumer<WorkerApi.ExportedFile> written;
  private final BooleanSupplier cancelled;
  private final List<BlockView> waiting = new ArrayList<>();
  private final List<byte[]> encoded = new ArrayList<>();
  private ParquetEncoder encoder;
  private int waitingRows;
  private long waitingBytes;
  private long encodedRows;
  private long encodedBytes;

  public ParquetFiles(
      ExportFolder folder,
      List<Column> columns,
      String mark,
      long fileBytes,
      BooleanSupplier cancelled,
      Consumer<WorkerApi.ExportedFile> written) {
    this.folder = folder;
    this.columns = columns;
    this.mark = mark;
    this.fileBytes = fileBytes;
    this.written = written;
    this.cancelled = cancelled;
    encoder = newEncoder();
  }

  private ParquetEncoder newEncoder() {
    return new ParquetEncoder(columns.stream().map(Column::name).toList(), columns, mark);
  }

  @Override
  public void addPacked(RowBatch batch) {
    add(BlockView.of(batch));
  }

  public void add(BlockView rows) {
    if (cancelled.getAsBoolean()) {
      throw new VarveException(ErrorCode.CANCELLED, "The export has ended");
    }
    long groupBytes = fileBytes / LEAST_GROUPS_A_FILE;
    long bytes = rows.rows() > GROUP_ROWS ? Long.MAX_VALUE : plainBytes(rows);
    if (bytes > groupBytes && rows.rows() > 1) {
      add(rows.slice(0, rows.rows() / 2));
      add(rows.slice(rows.rows() / 2, rows.rows()));
    } else if (rows.rows() > 0) {
      // Joining views copies them, so only small ones are joined.
      if (2 * (waitingRows + rows.rows()) > GROUP_ROWS || waitingBytes + bytes > groupBytes) {
        endGroup();
      }
      if (encodedBytes >= fileBytes) {
        endFile();
      }
      waiting.add(rows);
      waitingRows += rows.rows();
      waitingBytes += bytes;
    }
  }

  /** An upper bound, which looks at each string only if some are long. */
  private static long plainBytes(BlockView rows) {
    long bytes = (long) rows.rows() * rows.width() * Long.BYTES;
    for (int column = 0; column < rows.width(); column++) {
      Dictionary strings = rows.dictionary(column);
      if (strings.longest() <= SHORT_BYTES) {
        bytes += (long) rows.rows() * strings.longest();
        continue;
      }
      for (int row = 0; row < rows.rows(); row++) {
        bytes += rows.isNull(column, row) ? 0 : strings.lengthOf((int) rows.get(column, row));
      }
    }
    return bytes;
  }

  private void endGroup() {
    if (waiting.isEmpty()) {
      return;
    }
    var bytes = new ByteArrayOutputStream();
    encoder.add(
        encoder.encode(waiting.size() == 1 ? waiting.getFirst() : RowBatch.concat(waiting), bytes));
    encoded.add(bytes.toByteArray());
    encodedBytes += bytes.size();
    encodedRows += waitingRows;
    waiting.clear();
    waitingRows = 0;
    waitingBytes = 0;
  }

  @Override
  public void flush() {
    endGroup();
    if (encodedRows > 0) {
      endFile();
    }
  }

  /** A file of no rows still tells readers the columns. */
  public void endFile() {
    encoded.addFirst(ParquetEncoder.magic());
    encoded.add(encoder.footer());
    ByteBuffer file = ByteBuffer.allocate(encoded.stream().mapToInt(bytes -> bytes.length).sum());
    encoded.forEach(file::put);
    encoded.clear();
    written.accept(
        new WorkerApi.ExportedFile(folder.draft(file.array()), encodedRows, file.capacity()));
    encoder = newEncoder();
    encodedRows = 0;
    encodedBytes = 0;
  }
}
