package io.varve.router.postgres.types;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The types that Varve sends or takes, with the numbers that Postgres gives them. */
public enum PgType {
  BOOL(16, 1, Kind.TRUTH, "boolean"),
  BYTEA(17, -1, Kind.OTHER, "bytea"),
  CHAR(18, 1, Kind.TEXT, "\"char\""),
  NAME(19, 64, Kind.TEXT, "name"),
  INT8(20, 8, Kind.WHOLE, "bigint"),
  INT2(21, 2, Kind.WHOLE, "smallint"),
  INT4(23, 4, Kind.WHOLE, "integer", "int"),
  TEXT(25, -1, Kind.TEXT, "text"),
  OID(26, 4, Kind.WHOLE, "oid"),
  JSON(114, -1, Kind.TEXT, "json"),
  FLOAT4(700, 4, Kind.REAL, "real"),
  FLOAT8(701, 8, Kind.REAL, "double precision", "float", "double"),
  UNKNOWN(705, -2, Kind.TEXT, "unknown"),
  BPCHAR(1042, -1, Kind.TEXT, "character"),
  VARCHAR(1043, -1, Kind.TEXT, "character varying"),
  DATE(1082, 4, Kind.TIME, "date"),
  TIME(1083, 8, Kind.OTHER, "time without time zone"),
  TIMESTAMP(1114, 8, Kind.TIME, "timestamp without time zone"),
  TIMESTAMPTZ(1184, 8, Kind.TIME, "timestamp with time zone"),
  INTERVAL(1186, 16, Kind.OTHER, "interval"),
  NUMERIC(1700, -1, Kind.DECIMAL, "numeric", "decimal"),
  UUID(2950, 16, Kind.TEXT, "uuid"),
  JSONB(3802, -1, Kind.TEXT, "jsonb"),
  REGPROC(24, 4, Kind.NAMED, "regproc"),
  REGCLASS(2205, 4, Kind.NAMED, "regclass"),
  REGTYPE(2206, 4, Kind.NAMED, "regtype"),
  REGNAMESPACE(4089, 4, Kind.NAMED, "regnamespace"),
  REGROLE(4096, 4, Kind.NAMED, "regrole"),
  _BOOL(1000, BOOL),
  _CHAR(1002, CHAR),
  _NAME(1003, NAME),
  _INT2(1005, INT2),
  _INT4(1007, INT4),
  _TEXT(1009, TEXT),
  _VARCHAR(1015, VARCHAR),
  _INT8(1016, INT8),
  _FLOAT4(1021, FLOAT4),
  _FLOAT8(1022, FLOAT8),
  _OID(1028, OID),
  _TIMESTAMP(1115, TIMESTAMP),
  _DATE(1182, DATE),
  _TIMESTAMPTZ(1185, TIMESTAMPTZ),
  _NUMERIC(1231, NUMERIC),
  _REGCLASS(2210, REGCLASS),
  _REGTYPE(2211, REGTYPE),
  _UUID(2951, UUID);

  /** What holds a value in Java. */
  public enum Kind {
    /** A Boolean. */
    TRUTH,
    /** A Long. */
    WHOLE,
    /** A Double. */
    REAL,
    /** A BigDecimal, or a Double if it is not finite. */
    DECIMAL,
    /** A String. */
    TEXT,
    /** An Instant, or a LocalDate or a LocalDateTime for a type without a zone. */
    TIME,
    /** A {@link Named}. */
    NAMED,
    /** A List. */
    ARRAY,
    /** Nothing: the type is only listed. */
    OTHER
  }

  private static final Map<Integer, PgType> BY_OID = new HashMap<>();
  private static final Map<String, PgType> BY_NAME = new HashMap<>();

  static {
    for (PgType type : values()) {
      BY_OID.put(type.oid, type);
      BY_NAME.put(type.shortName(), type);
      BY_NAME.put(type.sqlName, type);
      for (String other : type.otherNames.split(",", -1)) {
        BY_NAME.putIfAbsent(other, type);
      }
    }
    BY_NAME.remove("");
  }

  public final int oid;

  /** In bytes, or below zero if it varies. */
  public final int length;

  public final Kind kind;
  public final String sqlName;
  public final @Nullable PgType element;
  private final String otherNames;

  PgType(int oid, int length, Kind kind, String sqlName, String... otherNames) {
    this.oid = oid;
    this.length = length;
    this.kind = kind;
    this.sqlName = sqlName;
    this.otherNames = String.join(",", otherNames);
    this.element = null;
  }

  PgType(int oid, PgType element) {
    this.oid = oid;
    this.length = -1;
    this.kind = Kind.ARRAY;
    this.sqlName = element.sqlName + "[]";
    this.otherNames = element.shortName() + "[]";
    this.element = element;
  }

  public static @Nullable PgType withOid(long oid) {
    return oid == (int) oid ? BY_OID.get((int) oid) : null;
  }

  public static @Nullable PgType named(String name) {
    return BY_NAME.get(name);
  }

  /** As {@code pg_type} has it. */
  public String shortName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public @Nullable PgType array() {
    return BY_NAME.get("_" + shortName());
  }

  /** Text stands in where there is no such array. */
  public PgType arrayOrTexts() {
    return Objects.requireNonNullElse(array(), _TEXT);
  }

  public PgType elementOrUnknown() {
    return element == null ? UNKNOWN : element;
  }
}
