package io.varve.router.postgres.types;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.varve.base.Texts;
import io.varve.query.sql.parse.SqlErrors;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Values in the protocol's binary format. */
public final class BinaryValues {
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final long EPOCH_SECOND = EPOCH.toEpochSecond(ZoneOffset.UTC);
  private static final long MICROS_A_SECOND = 1_000_000;

  /** A decimal is sent in digits of this base, which each hold four of ours. */
  private static final BigInteger BASE = BigInteger.valueOf(10_000);

  private static final int GROUP = 4;
  private static final int MAX_GROUPS = 100;
  private static final int NEGATIVE = 0x4000;
  private static final int NAN = 0xC000;
  private static final int INFINITY = 0xD000;
  private static final int MINUS_INFINITY = 0xF000;

  private BinaryValues() {}

  /** Writes a value after its length, in either format. */
  public static void writeCell(
      @Nullable Object value, PgType type, boolean binary, ZoneId zone, ByteBuf out) {
    int start = out.writerIndex();
    out.writeInt(-1);
    if (value == null) {
      return;
    }
    if (binary && type.kind != PgType.Kind.TEXT) {
      write(value, type, zone, out);
    } else {
      if (binary && type == PgType.JSONB) {
        out.writeByte(1);
      }
      ByteBufUtil.writeUtf8(out, TextValues.spell(value, zone));
    }
    out.setInt(start, out.writerIndex() - start - Integer.BYTES);
  }

  private static void write(Object value, PgType type, ZoneId zone, ByteBuf out) {
    switch (value) {
      case Boolean truth -> out.writeBoolean(truth);
      case Named named -> out.writeInt((int) named.oid());
      case Instant time -> out.writeLong(micros(time));
      case LocalDate day -> out.writeInt((int) ChronoUnit.DAYS.between(EPOCH.toLocalDate(), day));
      case List<?> array -> writeArray(array, type.elementOrUnknown(), zone, out);
      case Number number -> writeNumber(number, type, out);
      default -> throw SqlErrors.unsupported("This value of the type " + type.sqlName);
    }
  }

  /** Postgres takes the ends of a long's range for infinities. */
  static long micros(Instant time) {
    long seconds = time.getEpochSecond() - EPOCH_SECOND;
    if (Math.abs(seconds) >= Long.MAX_VALUE / MICROS_A_SECOND) {
      return seconds < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    return seconds * MICROS_A_SECOND + time.getNano() / 1_000;
  }

  private static void writeNumber(Number number, PgType type, ByteBuf out) {
    switch (type) {
      case INT2 -> out.writeShort(number.intValue());
      case INT4, OID -> out.writeInt(number.intValue());
      case INT8 -> out.writeLong(number.longValue());
      case FLOAT4 -> out.writeFloat(number.floatValue());
      case FLOAT8 -> out.writeDouble(number.doubleValue());
      default -> {
        double real = number instanceof Double given ? given : 0;
        if (Double.isFinite(real)) {
          writeDecimal(
              number instanceof BigDecimal exact ? exact : new BigDecimal(number.toString()), out);
        } else {
          int sign = Double.isNaN(real) ? NAN : real > 0 ? INFINITY : MINUS_INFINITY;
          out.writeInt(0).writeShort(sign).writeShort(0);
        }
      }
    }
  }

  private static void writeDecimal(BigDecimal value, ByteBuf out) {
    int scale = Math.max(0, value.scale());
    int fractionGroups = Math.ceilDiv(scale, GROUP);
    String digits = value.abs().setScale(fractionGroups * GROUP).unscaledValue().toString();
    digits = "0".repeat(Math.floorMod(-digits.length(), GROUP)) + digits;
    int weight = value.signum() == 0 ? 0 : digits.length() / GROUP - fractionGroups - 1;
    int end = digits.length();
    while (end > 0 && digits.startsWith("0000", end - GROUP)) {
      end -= GROUP;
    }
    out.writeShort(end / GROUP).writeShort(weight);
    out.writeShort(value.signum() < 0 ? NEGATIVE : 0).writeShort(scale);
    for (int at = 0; at < end; at += GROUP) {
      out.writeShort(Integer.parseInt(digits, at, at + GROUP, 10));
    }
  }

  private static void writeArray(List<?> array, PgType element, ZoneId zone, ByteBuf out) {
    out.writeInt(array.isEmpty() ? 0 : 1);
    out.writeInt(array.stream().anyMatch(Objects::isNull) ? 1 : 0).writeInt(element.oid);
    if (!array.isEmpty()) {
      out.writeInt(array.size()).writeInt(1);
    }
    array.forEach(each -> writeCell(each, element, true, zone, out));
  }

  /** Reads all of {@code in}. */
  public static Object read(ByteBuf in, PgType type) {
    try {
      Object value = readSome(in, type);
      if (!in.isReadable()) {
        return value;
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException | ArithmeticException _) {
      // Refused below, as a value that is too long is.
    }
    throw SqlState.INVALID_TEXT.failure("A parameter is not a binary " + type.sqlName);
  }

  private static Object readSome(ByteBuf in, PgType type) {
    return switch (type) {
      case BOOL -> in.readBoolean();
      case INT2 -> (long) in.readShort();
      case INT4 -> (long) in.readInt();
      case INT8 -> in.readLong();
      case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE -> in.readUnsignedInt();
      case FLOAT4 -> Double.valueOf(Float.toString(in.readFloat()));
      case FLOAT8 -> in.readDouble();
      case NUMERIC -> readDecimal(in);
      case DATE -> EPOCH.toLocalDate().plusDays(in.readInt());
      case TIMESTAMP -> EPOCH.plus(in.readLong(), ChronoUnit.MICROS);
      case TIMESTAMPTZ -> EPOCH.plus(in.readLong(), ChronoUnit.MICROS).toInstant(ZoneOffset.UTC);
      case UUID -> new UUID(in.readLong(), in.readLong()).toString();
      case JSONB -> text(in.skipBytes(1));
      case BYTEA, TIME, INTERVAL ->
          throw SqlErrors.unsupported("A value of the type " + type.sqlName);
      default -> type.element == null ? text(in) : readArray(type.element, in);
    };
  }

  /** Reads all of {@code in}, which must be UTF-8. */
  public static String text(ByteBuf in) {
    byte[] bytes = new byte[in.readableBytes()];
    in.readBytes(bytes);
    return Texts.ofUtf8(bytes, "A message's text");
  }

  private static Number readDecimal(ByteBuf in) {
    int groups = in.readUnsignedShort();
    int weight = in.readShort();
    int sign = in.readUnsignedShort();
    int scale = in.readUnsignedShort();
    if (sign == NAN || sign == INFINITY || sign == MINUS_INFINITY) {
      return sign == NAN ? Double.NaN : (sign == INFINITY ? 1 : -1) * Double.POSITIVE_INFINITY;
    }
    if (groups > MAX_GROUPS || Math.abs(weight) > MAX_GROUPS || scale > MAX_GROUPS * GROUP) {
      throw SqlErrors.pastLimit("number of a parameter's digits", MAX_GROUPS * GROUP);
    }
    BigInteger units = BigInteger.ZERO;
    for (int i = 0; i < groups; i++) {
      units = units.multiply(BASE).add(BigInteger.valueOf(in.readUnsignedShort()));
    }
    BigDecimal value = new BigDecimal(units, (groups - weight - 1) * GROUP).setScale(scale);
    return sign == NEGATIVE ? value.negate() : value;
  }

  private static List<@Nullable Object> readArray(PgType element, ByteBuf in) {
    int dimensions = in.readInt();
    in.skipBytes(Integer.BYTES);
    if (in.readInt() != element.oid || dimensions >>> 1 != 0) {
      throw new IllegalArgumentException();
    }
    int count = dimensions == 0 ? 0 : (int) (in.readLong() >> Integer.SIZE);
    List<@Nullable Object> array = new ArrayList<>();
    while (array.size() < count) {
      int length = in.readInt();
      array.add(length == -1 ? null : read(in.readSlice(length), element));
    }
    return array;
  }
}
