package io.varve.router.postgres.dialect;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.Source;
import io.varve.router.postgres.dialect.Translation.Use;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl;
import org.apache.calcite.sql.parser.SqlParser;
import org.jspecify.annotations.Nullable;

/**
 * Respells a statement for Varve's parser, token by token. It folds names, quotes those that only
 * Varve reserves, and renames schemas and parameters.
 */
public final class Translator {
  private static final SqlAbstractParserImpl.Metadata VARVE = SqlParser.create("").getMetadata();

  private static final Set<String> BEFORE_OPERAND =
      Token.words(
          """
          select distinct by where having and or not on when then else case between from join in like
          ilike qualify , ( [ + - * / % = <> != < <= > >= ||\
          """);
  private static final Set<String> AFTER_OPERAND = Token.words("between nulls qualify");
  private static final Set<String> STARTS_QUERY = Token.words("select with values");
  private static final Set<String> TAKES_UNIT = Token.words("extract timestampadd timestampdiff");
  private static final Set<String> IN_PATTERN = Token.words("|| :: . ( [ over filter");
  private static final Set<String> COUNTS = Token.words("limit offset first next");
  private static final Set<String> CASTS = Token.words("cast try_cast");

  /** Postgres does not reserve these, but they read best as they were written. */
  private static final Set<String> KEYWORDS =
      Token.words("by between interval over partition nulls insert explain");

  private final Tokens tokens;
  private final int[] openings;
  private final int[] groupEnds;
  private final List<Translation.Slot> slots = new ArrayList<>();
  private final StringBuilder out = new StringBuilder();

  /** By the place of an opening bracket, what stands for the one that closes it. */
  private final Map<Integer, String> closings = new HashMap<>();

  /**
   * The places that follow a pattern of LIKE without an ESCAPE. Postgres then takes a backslash.
   */
  private final BitSet patternEnds = new BitSet();

  private boolean inOptions;

  private Translator(Tokens tokens) {
    this.tokens = tokens;
    this.openings = tokens.openings();
    this.groupEnds = tokens.groupEnds();
    this.inOptions = tokens.get(0).is("create");
  }

  public static Translation translate(Tokens tokens) {
    var translator = new Translator(tokens);
    for (int at = 0; at < tokens.size(); ) {
      translator.space(at);
      at = translator.translate(at);
      if (translator.patternEnds.get(at)) {
        translator.out.append(" ESCAPE '\\' ");
      }
    }
    return new Translation(translator.out.toString(), translator.slots);
  }

  private void space(int at) {
    if (at > 0 && tokens.get(at - 1).end() < tokens.get(at).start()) {
      String gap = tokens.source().substring(tokens.get(at - 1).end(), tokens.get(at).start());
      out.append(gap.isBlank() ? gap : " ");
    }
  }

  /** Translates what starts at a token, and tells where the next thing starts. */
  private int translate(int at) {
    Token token = tokens.get(at);
    Token before = tokens.get(at - 1);
    boolean isType = before.is("::") || (before.is("as") && callerOf(at).isAny(CASTS));
    if (isType && token.isName()) {
      return type(at);
    }
    if (token.isName() && tokens.get(at + 1).is(".") && !before.is(".")) {
      if (token.text().equals("pg_catalog")) {
        return at + 2;
      }
      if (token.text().equals("public")) {
        return put(Source.Table.SCHEMA, at + 1);
      }
    }
    return switch (token.kind()) {
      case STRING, PARAMETER -> value(at);
      case WORD -> word(at);
      case SYMBOL -> symbol(at);
      default -> put(written(token), at + 1);
    };
  }

  private int put(String text, int next) {
    out.append(text);
    return next;
  }

  private String written(Token token) {
    return tokens.source().substring(token.start(), token.end());
  }

  private Token callerOf(int at) {
    return tokens.get(openings[at] - 1);
  }

  private int type(int at) {
    TokenReader in = tokens.readerAt(at);
    in.take("pg_catalog", ".");
    int start = tokens.get(in.position()).start();
    TokenReader.TypeName type = in.typeName();
    if (type.resolved() == PgType.TIMESTAMPTZ && type.modifiers().size() == 1) {
      return put(
          "TIMESTAMP(%s) WITH TIME ZONE".formatted(type.modifiers().getFirst()), in.position());
    }
    return put(tokens.source().substring(start, in.peek(-1).end()), in.position());
  }

  /** A cast to a time would cut it to milliseconds, and a literal compares exactly. */
  private int value(int at) {
    Token token = tokens.get(at);
    Token before = tokens.get(at - 1);
    TokenReader in = tokens.readerAt(at + 1);
    TokenReader.TypeName named = in.take("::") ? in.typeName() : null;
    PgType cast = named == null ? null : named.resolved();
    boolean rounds =
        named != null && named.modifiers().stream().anyMatch(it -> it.matches("[0-2]"));
    boolean time = !rounds && (cast == PgType.TIMESTAMP || cast == PgType.TIMESTAMPTZ);
    boolean isZone = before.is("zone") && tokens.get(at - 3).is("at");
    boolean inCast = before.is("(") && callerOf(at).is("cast") && cast == null && in.take("as");
    cast = inCast ? in.typeName().resolved() : cast;
    if (token.kind() == Token.Kind.PARAMETER) {
      slot(token, isZone ? Use.ZONE : Use.VALUE, cast);
      if (time) {
        return put("::" + cast, in.position()); // Without its precision.
      }
      // Varve takes no cast in a limit.
      return cast != null && before.isAny(COUNTS) ? in.position() : at + 1;
    }
    Constants.refuseOffsetFromGmt(token.text());
    if (time) {
      return put(Constants.time(token.text(), cast == PgType.TIMESTAMPTZ), in.position());
    }
    if (isZone) {
      return put(Constants.quoted(Constants.zoneOfAClock(token.text())), at + 1);
    }
    if (callerOf(at).is("substring") && (before.is("from") || before.is(",")) && in.take(")")) {
      throw SqlErrors.unsupported("A pattern in SUBSTRING, in place of REGEXP_EXTRACT,");
    }

    return put(Constants.toCast(token.text(), cast), at + 1);
  }

  private void slot(Token parameter, Use use, @Nullable PgType cast) {
    slots.add(new Translation.Slot(out.length(), parameter.parameter(), use, cast));
  }

  private int symbol(int at) {
    Token token = tokens.get(at);
    TokenReader in = tokens.readerAt(at);
    if (in.take("=", "any", "(") || in.take("<>", "all", "(") || in.take("!=", "all", "(")) {
      int after = membership(token.is("=") ? " IN (" : " NOT IN (", in);
      if (after >= 0) {
        return after;
      }
    }
    boolean closes = token.is(")") || token.is("]");
    return put(closes ? closings.getOrDefault(openings[at], token.text()) : token.text(), at + 1);
  }

  /** Turns a comparison with an array into a list. It gives -1 for an array that is computed. */
  private int membership(String opening, TokenReader in) {
    if (in.take("array", "[")) {
      if (!tokens.get(groupEnds[in.position() - 1]).is(")")) {
        return -1;
      }
      closings.put(in.position() - 1, "");
      return put(opening, in.position());
    }
    Token array = in.peek();
    if (array.kind() != Token.Kind.PARAMETER && array.kind() != Token.Kind.STRING) {
      return array.is("select") ? put(opening, in.position()) : -1;
    }
    var _ = in.next();
    PgType cast = in.take("::") ? in.typeName().resolved() : null;
    if (!in.peek().is(")")) {
      return -1;
    }
    out.append(opening);
    if (array.kind() == Token.Kind.PARAMETER) {
      slot(array, Use.LIST, cast);
    } else {
      out.append(Translation.listOf(array.text(), cast));
    }
    return in.position();
  }

  private int word(int at) {
    Token token = tokens.get(at);
    Token next = tokens.get(at + 1);
    TokenReader in = tokens.readerAt(at);
    inOptions &= !token.is("select");

    boolean zoned = in.take("timestamptz") || in.take("timestamp", "with", "time", "zone");
    if (zoned || in.take("timestamp", "without", "time", "zone")) {
      return in.peek().kind() == Token.Kind.STRING
          ? put(Constants.time(in.next().text(), zoned), in.position())
          : put("TIMESTAMP", in.position());
    }
    if ((token.is("timestamp") || token.is("date")) && next.kind() == Token.Kind.STRING) {
      PgType type = token.is("date") ? PgType.DATE : PgType.TIMESTAMP;
      return put(Constants.ofType(next.text(), type), at + 2);
    }
    if (token.is("like") || token.is("ilike")) {
      int end = patternEnd(at + 1);
      patternEnds.set(end, !tokens.get(end).is("escape"));
    } else if (token.is("escape") && next.kind() == Token.Kind.STRING && next.text().isEmpty()) {
      return at + 2;
    }
    if (in.take("extract", "(", "dow", "from")) {
      // Sunday is 0 in Postgres, and 7 in Varve.
      closings.put(at + 1, "), 7)");
      return put("MOD(EXTRACT(DOW FROM", in.position());
    }
    if (isReservedName(at)) {
      return put('"' + token.text() + '"', at + 1);
    }
    boolean keepsCase =
        !token.isName() || token.isAny(KEYWORDS) || (inOptions && next.is("=")) || isCall(at);
    return put(keepsCase ? written(token) : token.text(), at + 1);
  }

  /** Where the operands and operators end that bind more tightly than LIKE. */
  private int patternEnd(int start) {
    int at = groupEnds[start];
    while (tokens.get(at).isAny(IN_PATTERN)) {
      Token token = tokens.get(at);
      if (token.is("::")) {
        TokenReader in = tokens.readerAt(at + 1);
        var _ = in.typeName();
        at = in.position();
      } else {
        at = groupEnds[token.is("(") || token.is("[") ? at : at + 1];
      }
    }
    return at;
  }

  /** As opposed to a name before its list of columns. */
  private boolean isCall(int at) {
    Token before = tokens.get(at - 1);
    return tokens.get(at + 1).is("(")
        && !inOptions
        && before.isAny(BEFORE_OPERAND)
        && !before.is(",");
  }

  /** Whether a word is a name here, which Varve would take for a keyword. */
  private boolean isReservedName(int at) {
    Token token = tokens.get(at);
    Token before = tokens.get(at - 1);
    Token next = tokens.get(at + 1);
    if (next.is("(") || !VARVE.isReservedWord(token.text().toUpperCase(Locale.ROOT))) {
      return false;
    }
    if (before.is(".") || before.is("as")) {
      return !token.isAny(STARTS_QUERY);
    }
    boolean opensBrackets = before.is("(");
    if (opensBrackets
        && (callerOf(at).isAny(TAKES_UNIT) || token.is("rows") || token.is("range"))) {
      return false;
    }
    boolean endsOperand =
        switch (next.kind()) {
          case END, SYMBOL -> true;
          case WORD -> !next.isName() || next.isAny(AFTER_OPERAND);
          default -> false;
        };
    return token.isName()
        && !token.isAny(KEYWORDS)
        && !token.isAny(AFTER_OPERAND)
        && before.isAny(BEFORE_OPERAND)
        && endsOperand;
  }
}
