package io.varve.router.postgres;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.Rows;
import io.varve.router.postgres.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameters, and once it has run, the rows that the client has yet to read.
 */
final class Portal implements AutoCloseable {
  static final String CHANGED_TYPES = "cached plan must not change result type";

  final Prepared statement;
  final List<@Nullable Object> parameters;
  final int parameterBytes;

  /** Whether each column is binary. One flag stands for all, and none for text. */
  private final List<Boolean> formats;

  private final List<Holdings.Held> held = new ArrayList<>(2);

  @Nullable Cursor cursor;

  /** Whether the client has been told this very result's columns. */
  boolean described;

  /** Whether it has run, if it gives no rows. */
  boolean done;

  /** For a FETCH, the rows that it has given. */
  int fetched;

  /** Whether it outlives its transaction. */
  boolean lasting;

  /** Its place among all that the session has made, from 1. */
  long number;

  Portal(
      Prepared statement,
      List<@Nullable Object> parameters,
      List<Boolean> formats,
      int parameterBytes) {
    this.parameterBytes = parameterBytes;
    this.statement = statement;
    this.parameters = parameters;
    this.formats = formats;
  }

  static boolean isBinary(List<Boolean> formats, int index) {
    if (formats.size() > 1 && index >= formats.size()) {
      throw SqlState.PROTOCOL_VIOLATION.failure("There are fewer formats than values");
    }
    return !formats.isEmpty() && formats.get(formats.size() == 1 ? 0 : index);
  }

  boolean isBinary(int column) {
    return isBinary(formats, column);
  }

  boolean hasFormats() {
    return !formats.isEmpty();
  }

  void keep(Holdings.Held memory) {
    held.add(memory);
  }

  /**
   * A client that goes by an earlier description would misread columns whose types have changed.
   */
  void requireAsDescribed(Rows rows) {
    List<Field> expected = statement.described;
    if (described || expected == null) {
      return;
    }
    boolean same = expected.size() == rows.fields().size();
    for (int i = 0; same && i < expected.size(); i++) {
      int column = i;
      Field field = rows.fields().get(i);
      same =
          field.name().equals(expected.get(i).name())
              && (field.canBeReadAs(expected.get(i))
                  || IntStream.range(0, rows.count())
                      .allMatch(row -> rows.value(row, column) == null));
    }
    if (!same) {
      throw new VarveException(ErrorCode.SQL_UNSUPPORTED, CHANGED_TYPES);
    }
  }

  @Override
  public void close() {
    held.forEach(Holdings.Held::close);
  }
}
