package io.varve.query.sql.parse;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * A shape in which the forms that Calcite lacks are spelled as calls, for the binder to find. A
 * form that follows its operand becomes a subscript, which binds as tightly as it must.
 */
public final class Respelled {
  /** {@code x::type} is {@code x["::"(CAST(NULL AS type))]}. */
  public static final String CAST = "::";

  /** {@code t AT TIME ZONE z} is {@code t["AT TIME ZONE"(z)]}. */
  public static final String AT_TIME_ZONE = "AT TIME ZONE";

  /** An interval with its units inside the quotes is a call with that text. */
  public static final String INTERVAL = "$INTERVAL";

  /** {@code GROUP BY ALL} has a call of this as its only key. */
  public static final String ALL = "$ALL";

  private static final Set<String> UNITS =
      Stream.of("YEAR", "QUARTER", "MONTH", "WEEK", "DAY", "HOUR", "MINUTE", "SECOND")
          .flatMap(unit -> Stream.of(unit, unit + "S"))
          .collect(Collectors.toSet());

  private static final Set<String> AFTER_GROUP_BY =
      Set.of(
          "",
          ")",
          "HAVING",
          "WINDOW",
          "QUALIFY",
          "ORDER",
          "LIMIT",
          "OFFSET",
          "FETCH",
          "UNION",
          "EXCEPT",
          "INTERSECT");

  private static final Set<String> KINDS_OF_JOIN =
      Set.of("INNER", "LEFT", "RIGHT", "FULL", "OUTER", "CROSS");

  private final String shape;
  private final List<Token> tokens;
  private final StringBuilder text = new StringBuilder();

  /** For each character of the text, its offset in the shape. */
  private final IntArrayList origins = new IntArrayList();

  private int at;

  Respelled(String shape) {
    this.shape = shape;
    this.tokens = Token.of(shape);
    while (at < tokens.size()) {
      next();
    }
  }

  public static boolean isCall(@Nullable SqlNode node, String form) {
    return node instanceof SqlCall call && call.getOperator().getName().equals(form);
  }

  /** DuckDB's {@code ASOF} before a join is spelled {@code NATURAL}, which a user may not write. */
  public static boolean isAsof(SqlJoin join) {
    return join.isNatural();
  }

  String text() {
    return text.toString();
  }

  int originOf(int offset) {
    return offset < origins.size() ? origins.getInt(offset) : shape.length();
  }

  private void next() {
    if (sees(CAST) && peek(1).isTerm()) {
      cast();
    } else if (sees("AT", "TIME", "ZONE")) {
      instead(3, "[\"" + AT_TIME_ZONE + "\"(");
      operand();
      instead(0, ")]");
    } else if (sees("INTERVAL") && peek(1).isQuotedText() && !peek(2).isOneOf(UNITS)) {
      interval(2, peek(1));
    } else if (peek(0).isQuotedText() && peek(1).is(CAST) && peek(2).is("INTERVAL")) {
      interval(3, peek(0));
    } else if (sees("GROUP", "BY", "ALL") && peek(3).isOneOf(AFTER_GROUP_BY)) {
      copy(2);
      instead(1, " \"" + ALL + "\"()");
    } else if (sees("ASOF") && startsJoin(1)) {
      instead(1, " NATURAL");
    } else if (sees("NATURAL") && (startsJoin(1) || peek(1).is("ASOF"))) {
      throw SqlErrors.unsupported("NATURAL JOIN");
    } else {
      copy(1);
    }
  }

  private boolean startsJoin(int ahead) {
    return peek(ahead).is("JOIN")
        || (ahead < 3 && peek(ahead).isOneOf(KINDS_OF_JOIN) && startsJoin(ahead + 1));
  }

  private void interval(int count, Token length) {
    instead(count, " \"" + INTERVAL + "\"(" + length.text() + ")");
  }

  private void cast() {
    instead(1, "[\"" + CAST + "\"(CAST(NULL AS ");
    copy(sees("DOUBLE", "PRECISION") || peek(1).is("VARYING") ? 2 : 1);
    if (sees("(")) {
      copy(peek(2).is(",") ? 5 : 3);
    }
    if (sees("WITH", "TIME", "ZONE") || sees("WITHOUT", "TIME", "ZONE")) {
      copy(3);
    }
    if (sees("[", "]")) {
      instead(2, " ARRAY");
    }
    instead(0, "))]");
  }

  /** A value, a name, a call or something in parentheses, with its casts. */
  private void operand() {
    if (peek(0).isTerm()) {
      copy(1);
    }
    while (sees(".")) {
      copy(2);
    }
    for (int depth = 0; at < tokens.size() && (depth > 0 || sees("(")); ) {
      depth += sees("(") ? 1 : sees(")") ? -1 : 0;
      next();
    }
    while (sees(CAST)) {
      cast();
    }
  }

  private void copy(int count) {
    for (int last = Math.min(at + count, tokens.size()); at < last; at++) {
      int start = at == 0 ? 0 : tokens.get(at - 1).end();
      text.append(shape, start, peek(0).end());
      IntStream.range(start, peek(0).end()).forEach(origins::add);
    }
  }

  private void instead(int count, String spelling) {
    text.append(spelling);
    origins.addAll(Collections.nCopies(spelling.length(), peek(0).start()));
    at += count;
  }

  private boolean sees(String... words) {
    for (int i = 0; i < words.length; i++) {
      if (!peek(i).is(words[i])) {
        return false;
      }
    }
    return true;
  }

  private Token peek(int ahead) {
    return at + ahead < tokens.size()
        ? tokens.get(at + ahead)
        : new Token("", shape.length(), shape.length());
  }
}
