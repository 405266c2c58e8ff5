package io.varve.query.sql.parse;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.List;

/** The ways in which a statement is refused. */
public final class SqlErrors {
  private static final int EXCERPT_LENGTH = 30;

  private SqlErrors() {}

  /** A syntax error at an offset of the text as the user wrote it. */
  static VarveException syntax(String sql, int offset, String problem) {
    int at = Math.min(offset, sql.length());
    List<String> lines = (sql.substring(0, at) + " ").lines().toList();
    int line = lines.size();
    int column = lines.getLast().length();
    String rest = sql.substring(at, Math.min(sql.length(), at + EXCERPT_LENGTH)).strip();
    String place = rest.isEmpty() ? "at the end" : "near \"" + rest + "\"";
    return new VarveException(
        ErrorCode.SQL_SYNTAX,
        "Syntax error at line %d, column %d, %s: %s".formatted(line, column, place, problem));
  }

  public static VarveException invalid(String message) {
    return new VarveException(ErrorCode.SQL_INVALID, message);
  }

  public static VarveException unsupported(String feature) {
    return new VarveException(ErrorCode.SQL_UNSUPPORTED, feature + " is not supported");
  }

  public static VarveException pastLimit(String what, int limit) {
    return new VarveException(
        ErrorCode.TOO_LARGE, "The query's " + what + " is past the limit of " + limit);
  }

  public static VarveException unusableFilter(String table, VarveException cause) {
    return new VarveException(
        ErrorCode.FORBIDDEN,
        "The token's filter on " + table + " cannot be used: " + cause.getMessage(),
        cause);
  }

  public static VarveException runsAsJob() {
    return invalid("REPLACE, DELETE, UPDATE and MERGE run as jobs: send this to POST /v1/sql/task");
  }
}
