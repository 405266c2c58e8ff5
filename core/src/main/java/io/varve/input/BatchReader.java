package io.varve.input;

import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.values.BadValue;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a whole batch of NDJSON or CSV, gzipped or not. One bad row refuses all of it. */
public final class BatchReader {
  /** The most text in one batch, once unzipped. */
  public static final int MAX_BYTES = 64 << 20;

  /** The longest line or stream record. */
  public static final int MAX_ROW_BYTES = 4 << 20;

  /**
   * An export adds names, nulls, escapes and derived values, so a file of stored rows gets more.
   */
  static final int MAX_EXPORTED_ROW_BYTES = 4 * MAX_ROW_BYTES;

  public static final String ROW_TOO_LONG = tooLong(MAX_ROW_BYTES);

  /** The most text in one row, with what is derived or spelled out for it. */
  public static final int MAX_ROW_CHARS = 8 << 20;

  /**
   * A batch's rows.
   *
   * @param digest the same for the same text, however it was compressed
   * @param filtered how many records the table's filter dropped
   */
  public record Batch(RowBatch rows, long digest, long filtered) {}

  private BatchReader() {}

  /**
   * Reads a batch, or throws {@code BAD_INPUT} or {@code TOO_LARGE}.
   *
   * @param onGrowth hears of each step, in bytes, by which the rows grow, and may throw to stop
   *     them: a small text can make many wide rows
   */
  public static Batch read(
      byte[] body,
      InputFormat format,
      TableSchema schema,
      TimeWindow window,
      LongConsumer onGrowth) {
    return read(body, format, schema, Provenance.UNSAID, window, onGrowth, _ -> true);
  }

  /**
   * Hands the rows over a few thousand at a time, so some may come before a bad row is met. The
   * batch that it gives has none.
   */
  public static Batch stream(
      byte[] body,
      InputFormat format,
      TableSchema schema,
      Provenance provenance,
      TimeWindow window,
      Consumer<RowBatch> sink) {
    return read(
        body,
        format,
        schema,
        provenance,
        window,
        _ -> {},
        piece -> {
          sink.accept(piece);
          return false;
        });
  }

  /** The {@link Batch#digest}, whatever the text holds. */
  public static long digest(byte[] body, @Nullable RowKind said) {
    try (BatchStream text = new BatchStream(body)) {
      text.transferTo(OutputStream.nullOutputStream());
      return digest(text, said);
    } catch (IOException failure) {
      throw damaged(failure);
    }
  }

  /**
   * The rows of a batch that the table once took, whatever has changed in its definition. No value
   * of a text is read.
   */
  public static long count(byte[] body, InputFormat format, TableSchema schema) {
    try (BatchStream text = new BatchStream(body)) {
      return switch (format) {
        case NDJSON -> NdjsonReader.count(text);
        case CSV -> CsvRowReader.count(text, new RowAssembler(schema, TimeWindow.ANY));
        case COLUMNS -> ColumnBatch.count(text.readAllBytes());
      };
    } catch (IOException failure) {
      throw damaged(failure);
    }
  }

  private static Batch read(
      byte[] body,
      InputFormat format,
      TableSchema schema,
      Provenance provenance,
      TimeWindow window,
      LongConsumer onGrowth,
      Predicate<RowBatch> keep) {
    try (BatchStream text = new BatchStream(body)) {
      if (format == InputFormat.COLUMNS) {
        RowBatch rows = ColumnBatch.read(text.readAllBytes(), schema, window, onGrowth);
        return new Batch(
            keep.test(rows) ? rows : RowBatch.empty(schema.types()),
            digest(text, provenance.said()),
            0);
      }
      var buffered = new BufferedInputStream(text);
      var request = new InputLayout.Request(schema, provenance, null, window.replaces());
      TextInput input =
          format == InputFormat.NDJSON
              ? TextInput.ofNdjson(buffered, request, MAX_ROW_BYTES)
              : TextInput.ofCsv(buffered, request, Partitions.NONE);
      if (input == null) {
        return new Batch(RowBatch.empty(schema.types()), digest(text, provenance.said()), 0);
      }
      LongAdder kept = new LongAdder();
      RowAssembler row =
          new RowAssembler(
              input.layout(),
              window,
              piece -> {
                onGrowth.accept(piece.heapBytes());
                kept.add(piece.rows());
                return keep.test(piece);
              });
      input.read(buffered, 1, MAX_ROW_BYTES, row);
      var batch = new Batch(row.finish(), digest(text, provenance.said()), row.takeFiltered());
      // A batch of sparse JSON may rightly be dropped whole, and its answer says so.
      if (batch.filtered() > 0 && (window.replaces() || (input.csv() != null && kept.sum() == 0))) {
        requireFieldsOfTheFilter(input.layout(), row.namedColumns());
      }
      return batch;
    } catch (IOException failure) {
      throw damaged(failure);
    }
  }

  /** The same text gives other rows as events than as stored rows, so it is then no repeat. */
  private static long digest(BatchStream text, @Nullable RowKind said) {
    return text.digest() + (said == null ? 0 : said.spelling().hashCode());
  }

  private static void requireFieldsOfTheFilter(InputLayout layout, Set<Integer> named) {
    for (int column : new TransformInputs(layout.table()).ofWhere().stream().toArray()) {
      if (!named.contains(column)) {
        throw VarveException.badInput(
            "No row has %s, which the table's 'where' reads, and rows would be dropped. Check the names or, if it is meant to be missing, give it as null"
                .formatted(BadValue.quote(layout.names().get(column))));
      }
    }
  }

  private static VarveException damaged(IOException failure) {
    return VarveException.badInput("The gzip data is damaged or cut short: " + failure);
  }

  static String tooLong(int mostBytes) {
    return "it is longer than the limit of " + (mostBytes >> 20) + " MiB for one row";
  }

  static VarveException badRow(long number, String problem) {
    return VarveException.badInput("Bad row number " + number + ": " + problem);
  }

  static VarveException badLine(long line, String problem) {
    return VarveException.badInput("Bad row on line " + line + ": " + problem);
  }
}
