package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.FieldPaths;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import io.varve.values.Numbers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * One walk through an Avro record. Avro's own datum readers would build every field as an object,
 * and allocate whatever a damaged length asks for.
 */
final class AvroRecord {
  private static final int MAX_DEPTH = 200;
  private static final Schema KEY = Schema.create(Schema.Type.STRING);

  private final byte[] record;
  private final BinaryDecoder in;
  private final RowAssembler row;
  private final MisspelledKeys keys;

  /** A null takes no bytes, so the record's end does not bound an array of them. */
  private long valuesLeft = 4L * BatchReader.MAX_ROW_BYTES;

  AvroRecord(byte[] record, RowAssembler row, MisspelledKeys keys) {
    this.keys = keys;
    this.record = record;
    this.row = row;
    in =
        DecoderFactory.get()
            .binaryDecoder(
                record, WriterSchema.HEADER_BYTES, record.length - WriterSchema.HEADER_BYTES, null);
  }

  void read(Schema schema) {
    try {
      read(schema, row.paths(), 0);
      if (!in.isEnd()) {
        throw new BadValue(WriterSchema.AFTER_AVRO);
      }
    } catch (IOException
        | AvroRuntimeException
        | UnsupportedOperationException
        | IndexOutOfBoundsException _) {
      throw new BadValue(WriterSchema.NOT_AVRO);
    }
  }

  /** With no place, the value is passed over. */
  private void read(Schema schema, @Nullable FieldPaths place, int depth) throws IOException {
    count(depth);
    if (place != null
        && (row.takesWhole(place)
            || (place.column() != FieldPaths.NO_COLUMN && ConnectType.isVariableDecimal(schema)))) {
      readCell(schema, place.column());
      return;
    }
    switch (schema.getType()) {
      case NULL -> {}
      case UNION -> read(schema.getTypes().get(in.readIndex()), place, depth + 1);
      case RECORD -> {
        require(place, FieldPaths::isObject);
        if (place != null) {
          keys.enter(place, schema, () -> fieldsOf(schema));
        }
        for (Schema.Field field : schema.getFields()) {
          read(field.schema(), place == null ? null : place.member(field.name()), depth + 1);
        }
      }
      case MAP -> readMap(schema.getValueType(), place, depth + 1);
      case ARRAY -> readArray(schema.getElementType(), place, depth + 1);
      default -> {
        require(place, leaf -> leaf.column() != FieldPaths.NO_COLUMN);
        if (place == null) {
          skip(schema);
        } else {
          readCell(schema, place.column());
        }
      }
    }
  }

  private static List<SourceField> fieldsOf(Schema schema) {
    return switch (schema.getType()) {
      case UNION -> schema.getTypes().stream().flatMap(each -> fieldsOf(each).stream()).toList();
      case RECORD ->
          schema.getFields().stream()
              .map(field -> SourceField.struct(field.name(), () -> fieldsOf(field.schema())))
              .toList();
      default -> List.of();
    };
  }

  private void count(int depth) {
    if (depth > MAX_DEPTH || valuesLeft-- == 0) {
      throw new BadValue("it is nested too deeply, or holds too many values");
    }
  }

  private void require(@Nullable FieldPaths place, Predicate<FieldPaths> shape) {
    if (place != null && !shape.test(place)) {
      throw row.misplaced(place);
    }
  }

  private void readMap(Schema values, @Nullable FieldPaths place, int depth) throws IOException {
    require(place, FieldPaths::isObject);
    MisspelledKeys.Keys seen = place == null ? null : keys.enter(place);
    for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
      int length = in.readInt();
      int start = take(length);
      FieldPaths member = null;
      if (place != null && seen != null) {
        String key = new String(record, start, length, UTF_8);
        seen.add(SourceField.value(key));
        member = place.member(key);
      }
      read(values, member, depth);
    }
  }

  private void readArray(Schema elements, @Nullable FieldPaths place, int depth)
      throws IOException {
    require(place, FieldPaths::isArray);
    int index = 0;
    for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
      read(elements, place == null ? null : place.element(index++), depth);
    }
  }

  private void skip(Schema schema) throws IOException {
    switch (schema.getType()) {
      case BOOLEAN -> take(1);
      case FLOAT -> take(Float.BYTES);
      case DOUBLE -> take(Double.BYTES);
      case FIXED -> take(schema.getFixedSize());
      case STRING, BYTES -> take(in.readInt());
      default -> in.readLong();
    }
  }

  /** Passes over some bytes, and returns where in the record they start. */
  private int take(int length) throws IOException {
    int start = record.length - in.inputStream().available();
    Objects.checkFromIndexSize(start, length, record.length);
    in.skipFixed(length);
    return start;
  }

  private void readCell(Schema schema, int column) throws IOException {
    try {
      row.claimByAnyName(column);
      if (row.nested(column) == null) {
        readScalar(schema, column);
      } else {
        readWhole(schema, column, row.open(column));
        row.close(column);
      }
    } catch (BadValue bad) {
      throw bad.inColumn(row.fieldNames().get(column));
    } catch (DateTimeException | ArithmeticException | NumberFormatException _) {
      throw new BadValue("the value is not one of its Avro type")
          .inColumn(row.fieldNames().get(column));
    }
  }

  private void readWhole(Schema schema, int column, NestedWriter out) throws IOException {
    switch (schema.getType()) {
      case NULL -> out.addNull();
      case UNION -> readWhole(schema.getTypes().get(in.readIndex()), column, out);
      case RECORD -> {
        if (ConnectType.isVariableDecimal(schema)) {
          readScalar(schema, column);
          return;
        }
        out.start('{');
        for (Schema.Field field : schema.getFields()) {
          out.addName(field.name());
          readWhole(field.schema(), column, out);
        }
        out.end('}');
      }
      case MAP -> {
        out.start('{');
        for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
          out.expectName();
          readScalar(KEY, column);
          readWhole(schema.getValueType(), column, out);
        }
        out.end('}');
      }
      case ARRAY -> {
        out.start('[');
        for (long left = in.readArrayStart();
            left > 0;
            left = left > 1 ? left - 1 : in.arrayNext()) {
          readWhole(schema.getElementType(), column, out);
        }
        out.end(']');
      }
      default -> readScalar(schema, column);
    }
  }

  private void readScalar(Schema schema, int column) throws IOException {
    ConnectType declared = ConnectType.of(schema);
    if (declared == null) {
      readAsAvro(schema, column);
      return;
    }
    switch (schema.getType()) {
      case INT -> declared.setInteger(row, column, in.readInt());
      case LONG -> declared.setInteger(row, column, in.readLong());
      case STRING, BYTES, FIXED -> {
        int length = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : in.readInt();
        if (schema.getType() == Schema.Type.STRING) {
          declared.setUtf8(row, column, record, take(length), length);
        } else {
          declared.setDecimal(row, column, record, take(length), length);
        }
      }
      default -> {
        declared.requireNoTimestamp(row, column);
        readAsAvro(schema, column);
      }
    }
  }

  private void readAsAvro(Schema schema, int column) throws IOException {
    switch (schema.getType()) {
      case RECORD -> {
        int scale = in.readInt();
        int length = in.readInt();
        row.setExact(column, Numbers.unscaled(record, take(length), length, scale));
      }
      case BOOLEAN -> row.setLiteral(column, Boolean.toString(in.readBoolean()));
      case INT -> setInt(column, in.readInt(), logicalType(schema));
      case LONG -> setInteger(column, in.readLong(), logicalType(schema));
      case FLOAT -> row.setFloat(column, in.readFloat());
      case DOUBLE -> row.setDouble(column, in.readDouble());
      case ENUM -> row.setText(column, schema.getEnumSymbols().get(in.readEnum()));
      case FIXED -> readBytes(column, schema.getFixedSize(), logicalType(schema));
      case STRING -> {
        int length = in.readInt();
        row.setUtf8(column, record, take(length), length);
      }
      default -> readBytes(column, in.readInt(), logicalType(schema));
    }
  }

  /** Avro's parser drops a faulty one without a word, and the bare value means something else. */
  private static @Nullable LogicalType logicalType(Schema schema) {
    try {
      return schema.getLogicalType() != null
          ? schema.getLogicalType()
          : LogicalTypes.fromSchema(schema);
    } catch (IllegalArgumentException invalid) {
      throw new BadValue(
          "its Avro logical type is not valid: "
              + BadValue.quote(String.valueOf(invalid.getMessage())));
    }
  }

  private void setInt(int column, int value, @Nullable LogicalType type) {
    if (type == null) {
      row.setNarrowInteger(column, value);
    } else {
      setInteger(column, value, type);
    }
  }

  private void setInteger(int column, long value, @Nullable LogicalType type) {
    switch (type == null ? "" : type.getName()) {
      case "date" -> row.setDate(column, LocalDate.ofEpochDay(value));
      case "time-millis" -> row.setTimeOfDay(column, timeOfDay(value, ChronoUnit.MILLIS));
      case "time-micros" -> row.setTimeOfDay(column, timeOfDay(value, ChronoUnit.MICROS));
      case "timestamp-millis" -> row.setInstant(column, Instant.ofEpochMilli(value));
      case "timestamp-micros" ->
          row.setInstant(column, Instant.EPOCH.plus(value, ChronoUnit.MICROS));
      case "timestamp-nanos" -> row.setInstant(column, Instant.EPOCH.plusNanos(value));
      case "local-timestamp-millis" -> row.setLocalTime(column, Instant.ofEpochMilli(value));
      case "local-timestamp-micros" ->
          row.setLocalTime(column, Instant.EPOCH.plus(value, ChronoUnit.MICROS));
      case "local-timestamp-nanos" -> row.setLocalTime(column, Instant.EPOCH.plusNanos(value));
      default -> row.setInteger(column, value);
    }
  }

  private static LocalTime timeOfDay(long value, ChronoUnit unit) {
    return LocalTime.ofNanoOfDay(Duration.of(value, unit).toNanos());
  }

  private void readBytes(int column, int length, @Nullable LogicalType type) throws IOException {
    int start = take(length);
    switch (type) {
      case null -> row.setBytes(column, record, start, length);
      case LogicalTypes.Decimal decimal ->
          row.setExact(column, Numbers.unscaled(record, start, length, decimal.getScale()));
      case LogicalTypes.Uuid _ -> {
        ByteBuffer uuid = ByteBuffer.wrap(record, start, length);
        row.setText(column, new UUID(uuid.getLong(), uuid.getLong()).toString());
      }
      default -> throw new BadValue("Avro's " + type.getName() + " does not fit in a column");
    }
  }
}
