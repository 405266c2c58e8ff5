package io.varve.router.postgres.types;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;

/** The error codes that Postgres has and Varve lacks, since clients act on them. */
public enum SqlState {
  PROTOCOL_VIOLATION("08P01"),
  INVALID_TEXT("22P02"),
  INVALID_SETTING("22023"),
  CARDINALITY("21000"),
  IN_TRANSACTION("25001"),
  READ_ONLY("25006"),
  NO_TRANSACTION("25P01"),
  FAILED_TRANSACTION("25P02"),
  NO_STATEMENT("26000"),
  NO_CURSOR("34000"),
  NO_SAVEPOINT("3B001"),
  SERIALIZATION("40001"),
  COMPLETION_UNKNOWN("40003"),
  AMBIGUOUS_COLUMN("42702"),
  NO_COLUMN("42703"),
  NO_OBJECT("42704"),
  NO_FUNCTION("42883"),
  NO_TABLE("42P01"),
  DUPLICATE_CURSOR("42P03"),
  DUPLICATE_STATEMENT("42P05"),
  TOO_MANY_CONNECTIONS("53300"),
  SHUTDOWN("57P01"),
  IDLE_TIMEOUT("57P05");

  private final String code;

  SqlState(String code) {
    this.code = code;
  }

  /** Takes a code through the parts of the router that know only {@link VarveException}. */
  private static final class Carrier extends Exception {
    private static final long serialVersionUID = 1;

    Carrier(String code) {
      super(code, null, false, false);
    }
  }

  public VarveException failure(String message) {
    return new VarveException(ErrorCode.SQL_INVALID, message, new Carrier(code));
  }

  /** The five characters for any failure. */
  public static String of(VarveException failure) {
    if (failure.getCause() instanceof Carrier carrier) {
      return String.valueOf(carrier.getMessage());
    }
    return switch (failure.code()) {
      case BAD_INPUT -> INVALID_SETTING.code;
      case SQL_SYNTAX -> "42601";
      case SQL_INVALID -> "42000";
      case SQL_UNSUPPORTED, WRONG_METHOD -> "0A000";
      case ARITHMETIC -> "22003";
      case UNAUTHENTICATED -> "28P01";
      case FORBIDDEN -> "42501";
      case NOT_FOUND -> NO_OBJECT.code;
      case CONFLICT -> "55000";
      case TOO_LARGE -> "54000";
      case OVERLOADED -> "53000";
      case CANCELLED, TIMEOUT -> "57014";
      case DAMAGED -> "XX001";
      case INTERNAL -> "XX000";
      // Pools take class 57P for a dead connection, and this one is alive.
      case NO_QUORUM, UNAVAILABLE -> "58000";
    };
  }
}
