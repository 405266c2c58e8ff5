package io.varve.input;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** What the annotation of a Parquet leaf says that its numbers or bytes stand for. */
sealed interface ParquetMeaning {
  enum Simple implements ParquetMeaning {
    ITSELF,
    UNSIGNED,
    TEXT,
    JSON,
    DATE,
    UUID,
    FLOAT16,
    /** An interval, a shape, a BSON document, or what is newer than this reader. */
    UNSUPPORTED
  }

  record Decimal(int scale) implements ParquetMeaning {}

  record TimeOfDay(TimeUnit unit) implements ParquetMeaning {}

  record Timestamp(TimeUnit unit, boolean inUtc) implements ParquetMeaning {}

  static ParquetMeaning of(SchemaElement leaf) {
    if (leaf.isSetLogicalType() && leaf.getLogicalType().isSet()) {
      return of(leaf.getLogicalType());
    }
    return switch (leaf.getConverted_type()) {
      case null -> leaf.isSetLogicalType() ? Simple.UNSUPPORTED : Simple.ITSELF;
      case INT_8, INT_16, INT_32, INT_64 -> Simple.ITSELF;
      case UINT_8, UINT_16, UINT_32, UINT_64 -> Simple.UNSIGNED;
      case UTF8, ENUM -> Simple.TEXT;
      case JSON -> Simple.JSON;
      case DATE -> Simple.DATE;
      case DECIMAL -> new Decimal(leaf.getScale());
      case TIME_MILLIS -> new TimeOfDay(MILLISECONDS);
      case TIME_MICROS -> new TimeOfDay(MICROSECONDS);
      case TIMESTAMP_MILLIS -> new Timestamp(MILLISECONDS, true);
      case TIMESTAMP_MICROS -> new Timestamp(MICROSECONDS, true);
      case BSON, INTERVAL, LIST, MAP, MAP_KEY_VALUE -> Simple.UNSUPPORTED;
    };
  }

  private static ParquetMeaning of(LogicalType type) {
    return switch (type.getSetField()) {
      case UNKNOWN -> Simple.ITSELF;
      case INTEGER -> type.getINTEGER().isIsSigned() ? Simple.ITSELF : Simple.UNSIGNED;
      case STRING, ENUM -> Simple.TEXT;
      case JSON -> Simple.JSON;
      case DATE -> Simple.DATE;
      case UUID -> Simple.UUID;
      case FLOAT16 -> Simple.FLOAT16;
      case DECIMAL -> new Decimal(type.getDECIMAL().getScale());
      case TIME -> inUnit(type.getTIME().getUnit().getSetField(), TimeOfDay::new);
      case TIMESTAMP ->
          inUnit(
              type.getTIMESTAMP().getUnit().getSetField(),
              unit -> new Timestamp(unit, type.getTIMESTAMP().isIsAdjustedToUTC()));
      case BSON, GEOMETRY, GEOGRAPHY, VARIANT, LIST, MAP -> Simple.UNSUPPORTED;
    };
  }

  private static ParquetMeaning inUnit(
      org.apache.parquet.format.TimeUnit.@Nullable _Fields unit,
      Function<TimeUnit, ParquetMeaning> meaning) {
    return switch (unit) {
      case MILLIS -> meaning.apply(MILLISECONDS);
      case MICROS -> meaning.apply(MICROSECONDS);
      case NANOS -> meaning.apply(NANOSECONDS);
      case null -> Simple.UNSUPPORTED;
    };
  }
}
