package io.varve.router.postgres.dialect;

import java.util.Set;

/**
 * A piece of a statement.
 *
 * @param text its value: a word in lower case, and a string or a name without its quotes
 * @param start where it lies in the text that was sent
 */
public record Token(Kind kind, String text, int start, int end) {
  /** The words that Postgres takes for a column's name only in quotes. */
  public static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with\
          """);

  /** What a token is. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    END
  }

  public static Set<String> words(String list) {
    return Set.of(list.split("\\s+"));
  }

  /** Whether it is this keyword or symbol. */
  public boolean is(String syntax) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(syntax);
  }

  public boolean isAny(Set<String> syntax) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && syntax.contains(text);
  }

  public boolean isName() {
    return kind == Kind.QUOTED_NAME || (kind == Kind.WORD && !RESERVED.contains(text));
  }

  /** A parameter's place, from 0. */
  public int parameter() {
    return Integer.parseInt(text) - 1;
  }
}
