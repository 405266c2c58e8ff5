package io.varve.query.sql;

import io.varve.query.plan.Value;
import java.util.List;

/** A statement split into its shape and its slots, which is all that a cached plan needs. */
public final class Lexed {
  /**
   * A statement without its values.
   *
   * @param text the SQL with each literal and parameter replaced by the number of its slot
   * @param kinds a letter for each slot: see {@link Lexer}
   */
  record Shape(String text, String kinds) {}

  final SqlQuery query;
  final Shape shape;

  /** The literals and parameters in the order written, and last the current time. */
  final List<Value> slots;

  Lexed(SqlQuery query, Shape shape, List<Value> slots) {
    this.query = query;
    this.shape = shape;
    this.slots = slots;
  }

  public static Lexed of(SqlQuery query) {
    Lexer.requireShort(query.sql());
    return new Lexer(query).lex();
  }

  /** A job's statement may list many ids, so only the size of a request bounds its length. */
  static Lexed ofJob(SqlQuery query) {
    return new Lexer(query).lex();
  }

  /** A statement with a question mark for each of its values. */
  public static String withoutValues(SqlQuery query) {
    return ofJob(query).shape.text().replaceAll("\\b[0-9]{4,}\\b", "?");
  }

  /** How many question marks a statement holds. */
  public static int countParameters(String sql) {
    return Lexer.countParameters(sql);
  }
}
