package io.varve.query.sql.expr;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Lookups;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.rows.KeyIndex;
import io.varve.query.rows.LookupTable;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of a small query, as constants that another query's expressions can match with. */
public final class Lookup {
  /** For all the columns of one join's lookups. */
  public static final long MAX_BYTES_A_JOIN = Runtime.getRuntime().maxMemory() / 16;

  /** Up to so many keys become an IN list, by which stores can skip slots and rows. */
  public static final int MAX_LISTED = 1000;

  /**
   * By batch, and then by the number of keys. The rows of a table that has not changed are the very
   * same batch.
   */
  private static final Cache<RowBatch, Map<Integer, Digest>> DIGESTS =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Whether the keys are unique, and each column as a table, with the keys alone at -1. */
  private record Digest(boolean unique, Map<Integer, String> encoded) {}

  private record Encoded(String table) {}

  private final RowBatch rows;
  private final QueryMemory memory;
  private final List<Expr> keys;
  private final Digest digest;

  /** {@code rows} has a column for each of {@code keys}, of the same form, and then any others. */
  public Lookup(RowBatch rows, List<Expr> keys, QueryMemory memory) {
    this.memory = memory;
    this.rows = rows;
    this.keys = keys;
    this.digest =
        DIGESTS
            .get(rows, _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(
                keys.size(),
                _ ->
                    new Digest(
                        new KeyIndex(rows, keys.size()).unique(), new ConcurrentHashMap<>()));
  }

  public boolean unique() {
    return digest.unique();
  }

  /**
   * Whether each column is small enough to be sent to stores, and all fit in so many bytes. Each
   * has its own copy of the keys.
   */
  public boolean portable(long maxBytes) {
    return widestBytes(maxBytes) <= LookupTable.MAX_BYTES;
  }

  /** Whether stores can be sent what {@link #matches} needs. */
  public boolean keysArePortable() {
    return encoded(-1).length() <= LookupTable.MAX_BYTES;
  }

  /** The size of the largest column, or the largest int if all do not fit in so many bytes. */
  public int widestBytes(long maxBytes) {
    long bytes = 0;
    int widest = 0;
    for (int column = keys.size() - 1; column < rows.width(); column++) {
      int length = encoded(column < keys.size() ? -1 : column).length();
      bytes += length;
      if (bytes > maxBytes) {
        return Integer.MAX_VALUE;
      }
      widest = Math.max(widest, length);
    }
    return widest;
  }

  /** True if the keys find a row, and otherwise false or null. */
  public Expr matches() {
    if (rows.rows() == 0 || keys.isEmpty()) {
      return new Expr.Literal(Value.ofBoolean(rows.rows() > 0));
    }
    if (keys.size() > 1 || rows.rows() > MAX_LISTED) {
      return call(-1, ColumnType.BOOLEAN);
    }
    return new Expr.In(
        keys.getFirst(),
        IntStream.range(0, rows.rows()).mapToObj(row -> literal(rows, 0, row)).toList());
  }

  /** A column of the row that the keys find, or null. */
  public Expr value(int column) {
    return keys.isEmpty() && rows.rows() > 0 ? only(rows, column) : call(column, rows.type(column));
  }

  public static boolean isCall(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(Lookups.NAME);
  }

  /** The outermost calls in an expression. */
  public static Stream<Expr> callsIn(Expr expr) {
    return isCall(expr) ? Stream.of(expr) : expr.children().stream().flatMap(Lookup::callsIn);
  }

  public static List<Expr> keysOf(Expr call) {
    return call.children().subList(1, call.children().size());
  }

  public static LookupTable tableOf(Expr call) {
    return LookupTable.decode(
        String.valueOf(((Expr.Literal) call.children().getFirst()).value().text()));
  }

  /**
   * The value in the only row. Text is wrapped, so that it is not taken for the statement's own.
   */
  public static Expr only(RowBatch rows, int column) {
    Expr value = literal(rows, column, 0);
    return value.type() == ColumnType.STRING
        ? new Expr.Coalesce(List.of(value), value.type())
        : value;
  }

  static boolean isOnlyText(Expr expr) {
    return expr instanceof Expr.Coalesce(List<Expr> choices, ColumnType type)
        && type == ColumnType.STRING
        && choices.size() == 1
        && choices.getFirst() instanceof Expr.Literal;
  }

  public static Expr literal(RowBatch rows, int column, int row) {
    ColumnType type = rows.type(column);
    if (rows.isNull(column, row)) {
      return new Expr.Literal(Value.nullOf(type));
    }
    long bits = rows.get(column, row);
    return type == ColumnType.STRING
        ? Exprs.of(rows.dictionary(column).get((int) bits))
        : new Expr.Literal(new Value(type, false, bits, null));
  }

  private Expr call(int column, ColumnType type) {
    if (encoded(column).length() > LookupTable.MAX_BYTES) {
      throw SqlErrors.pastLimit(
          "size in bytes of a lookup or of a subquery in IN", LookupTable.MAX_BYTES);
    }
    List<Expr> arguments = new ArrayList<>(List.of(Exprs.of(encoded(column))));
    arguments.addAll(keys);
    return new Expr.Call(Lookups.NAME, List.copyOf(arguments), type);
  }

  private String encoded(int column) {
    String table =
        digest
            .encoded()
            .computeIfAbsent(column, _ -> LookupTable.encode(rows, keys.size(), column));
    return memory.shared(new Encoded(table), () -> table, String::length);
  }
}
