package io.varve.router.postgres.dialect;

import io.varve.base.ErrorCode;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into statements and tokens, by the rules of Postgres. */
public final class Tokenizer {
  /** More than Varve's own lexer takes. */
  private static final int MAX_TOKENS = 500_000;

  private static final int MAX_PARAMETER = 65_535;
  private static final String OPERATOR_PARTS = "+-*/<>=~!@#%^&|`?";
  private static final Pattern NUMBER =
      Pattern.compile("(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern DOLLAR =
      Pattern.compile("\\$(?:(\\d++)|(?:[\\p{L}_][\\p{L}\\d_]*+)?\\$)");
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?s)\\\\(?:([0-7]{1,3})|(x\\p{XDigit}{1,2}|u\\p{XDigit}{4}|U\\p{XDigit}{8})|.)");

  private final String sql;
  private int at;

  private Tokenizer(String sql) {
    this.sql = sql;
  }

  /** The statements that are not empty. */
  public static List<Tokens> statementsOf(String sql) {
    var tokenizer = new Tokenizer(sql);
    List<Tokens> statements = new ArrayList<>();
    List<Token> tokens = new ArrayList<>();
    for (int count = 0; count < MAX_TOKENS; count++) {
      Token token = tokenizer.next();
      boolean last = token.kind() == Token.Kind.END;
      if (!last && !token.is(";")) {
        tokens.add(token);
      } else if (!tokens.isEmpty()) {
        statements.add(new Tokens(sql, tokens));
        tokens = new ArrayList<>();
      }
      if (last) {
        return statements;
      }
    }
    throw SqlErrors.pastLimit("number of tokens", MAX_TOKENS);
  }

  private Token next() {
    skipSpace();
    int start = at;
    char c = peek(0);
    if (at >= sql.length()) {
      return token(Token.Kind.END, "", start);
    } else if (c == '\'') {
      return token(Token.Kind.STRING, quoted('\'', false), start);
    } else if (c == '"') {
      return token(Token.Kind.QUOTED_NAME, quoted('"', false), start);
    } else if ((c == 'e' || c == 'E') && peek(1) == '\'') {
      at++;
      return token(Token.Kind.STRING, quoted('\'', true), start);
    } else if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
      return token(Token.Kind.NUMBER, match(NUMBER).group(), start);
    } else if (c == '$') {
      return dollar();
    } else if (startsWord(c)) {
      return token(Token.Kind.WORD, word(), start);
    }
    return token(Token.Kind.SYMBOL, symbol(), start);
  }

  private Token token(Token.Kind kind, String text, int start) {
    return new Token(kind, text, start, at);
  }

  private void skipSpace() {
    for (int depth = 0; at < sql.length() || depth > 0; at++) {
      if (at >= sql.length()) {
        throw syntax("a comment never ends");
      } else if (sql.startsWith("/*", at) || (depth > 0 && sql.startsWith("*/", at))) {
        depth += sql.charAt(at++) == '/' ? 1 : -1;
      } else if (depth == 0 && sql.startsWith("--", at)) {
        while (at + 1 < sql.length() && peek(1) != '\n' && peek(1) != '\r') {
          at++;
        }
      } else if (depth == 0 && !Character.isWhitespace(peek(0))) {
        return;
      }
    }
  }

  /** Postgres folds only the letters of ASCII. */
  private String word() {
    var word = new StringBuilder();
    for (char c = peek(0); startsWord(c) || isDigit(c) || c == '$'; c = peek(0)) {
      word.append(c >= 'A' && c <= 'Z' ? (char) (c - 'A' + 'a') : c);
      at++;
    }
    return word.toString();
  }

  /** An operator does not end in a sign, unless it has a character that SQL's own lack. */
  private String symbol() {
    int start = at;
    boolean unusual = false;
    while (OPERATOR_PARTS.indexOf(peek(0)) >= 0
        && !sql.startsWith("--", at)
        && !sql.startsWith("/*", at)
        && at - start < 4) {
      unusual |= "+-*/<>=".indexOf(sql.charAt(at++)) < 0;
    }
    while (!unusual && at > start + 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      at--;
    }
    if (at == start) {
      at += sql.startsWith("::", at) ? 2 : 1;
    }
    return sql.substring(start, at);
  }

  private Token dollar() {
    int start = at;
    Matcher opening = match(DOLLAR);
    String digits = opening.group(1);
    if (digits != null) {
      int number = digits.length() > 5 ? 0 : Integer.parseInt(digits);
      if (number < 1 || number > MAX_PARAMETER) {
        throw syntax("parameters go from $1 to $" + MAX_PARAMETER);
      }
      return token(Token.Kind.PARAMETER, digits, start);
    }
    int end = sql.indexOf(opening.group(), at);
    if (end < 0) {
      throw syntax("a closing " + opening.group() + " is missing");
    }
    at = end + opening.group().length();
    return token(Token.Kind.STRING, sql.substring(opening.end(), end), start);
  }

  private String quoted(char quote, boolean escapes) {
    var text = new StringBuilder();
    for (at++; peek(0) != quote || peek(1) == quote; ) {
      if (at >= sql.length()) {
        throw syntax("a closing " + quote + " is missing");
      } else if (escapes && peek(0) == '\\') {
        text.appendCodePoint(escaped(match(ESCAPE)));
      } else {
        text.append(peek(0));
        at += peek(0) == quote ? 2 : 1;
      }
    }
    at++;
    if (escapes && !Texts.isWhole(text.toString())) {
      throw syntax("an escape spells half of a character");
    }
    return text.toString();
  }

  private int escaped(Matcher escape) {
    String octal = escape.group(1);
    String hex = escape.group(2);
    if (octal == null && hex == null) {
      int letter = escape.group().codePointAt(1);
      int known = "bfnrt".indexOf(letter);
      return known < 0 ? letter : "\b\f\n\r\t".charAt(known);
    }
    long code = hex == null ? Long.parseLong(octal, 8) : Long.parseLong(hex.substring(1), 16);
    boolean isByte = hex == null || hex.startsWith("x");
    if (code > (isByte ? Byte.MAX_VALUE : Character.MAX_CODE_POINT)) {
      throw syntax("write a character beyond ASCII as itself, or by its code point");
    }
    return (int) code;
  }

  private Matcher match(Pattern pattern) {
    Matcher matcher = pattern.matcher(sql).region(at, sql.length());
    if (!matcher.lookingAt()) {
      throw syntax("unexpected " + peek(0));
    }
    at = matcher.end();
    return matcher;
  }

  private char peek(int ahead) {
    return at + ahead < sql.length() ? sql.charAt(at + ahead) : ' ';
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean startsWord(char c) {
    return Character.isLetter(c) || c == '_';
  }

  private static VarveException syntax(String problem) {
    return new VarveException(ErrorCode.SQL_SYNTAX, "Syntax error: " + problem);
  }
}
