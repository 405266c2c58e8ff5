package io.varve.query.sql.parse;

import static java.util.regex.Pattern.CASE_INSENSITIVE;
import static java.util.regex.Pattern.DOTALL;

import io.varve.base.VarveException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;

/** Parses a shape with Calcite, after cutting off what Druid adds to Calcite's grammar. */
public final class Parser {
  private static final SqlParser.Config CONFIG =
      SqlParser.config()
          .withUnquotedCasing(Casing.UNCHANGED)
          .withIdentifierMaxLength(1024)
          .withConformance(new DruidConformance());

  private static final Pattern EXPLAIN =
      Pattern.compile("EXPLAIN\\b(?: PLAN FOR\\b)?", CASE_INSENSITIVE);
  private static final Pattern REPLACE =
      Pattern.compile(
          "REPLACE INTO ?(?<target>[^ ]+?) ?OVERWRITE (?:ALL|WHERE(?<range>.+?))"
              + "(?<query>[( ]*+\\b(?:SELECT|WITH)\\b.*?)"
              + "(?<layout>\\b(?:PARTITIONED|CLUSTERED) BY\\b.+)?",
          CASE_INSENSITIVE | DOTALL);
  private static final Pattern LAYOUT =
      Pattern.compile(
          "(?:PARTITIONED BY\\b ?(?:ALL TIME|\\w+|(?<period>.+?)) ?)??(?:\\bCLUSTERED BY\\b(?<keys>.+))?",
          CASE_INSENSITIVE | DOTALL);
  private static final Pattern QUERY_WORD =
      Pattern.compile("\\b(?:SELECT|AND|OR)\\b", CASE_INSENSITIVE);
  private static final Pattern EDIT = Pattern.compile("(DELETE|UPDATE|MERGE)\\b", CASE_INSENSITIVE);
  private static final Pattern WRITE =
      Pattern.compile(" (REPLACE|DELETE|UPDATE|MERGE)\\b", CASE_INSENSITIVE);
  private static final Pattern OTHER_STATEMENT =
      Pattern.compile(
          "(INSERT|UPSERT|CREATE|ALTER|DROP|TRUNCATE|SET|SHOW|DESCRIBE|CALL)\\b", CASE_INSENSITIVE);
  private static final Pattern QUOTED_NAME = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern WORD = Pattern.compile("[A-Za-z_]++");

  /** For a token's part of the tree, and what Calcite holds while it builds that. */
  private static final int BYTES_A_TOKEN = 300;

  private final Lexed lexed;
  private final String text;

  private Parser(Lexed lexed) {
    this.lexed = lexed;
    this.text = lexed.shape.text();
  }

  public static Statement parse(Lexed lexed) {
    lexed.limits().memory().hold((long) BYTES_A_TOKEN * lexed.tokens);
    return new Parser(lexed).statement();
  }

  public static SqlNode condition(Lexed lexed) {
    return new Parser(lexed).part(0, lexed.shape.text().length(), SqlParser::parseExpression);
  }

  private Statement statement() {
    Matcher other = OTHER_STATEMENT.matcher(text);
    if (other.lookingAt()) {
      String word = other.group().toUpperCase(Locale.ROOT);
      throw DdlParser.takes(word)
          ? SqlErrors.invalid(
              "The statement " + word + " is neither a query nor a job: send it to POST /v1/sql")
          : SqlErrors.unsupported("The statement " + word);
    }
    if (text.regionMatches(true, 0, "REPLACE ", 0, "REPLACE ".length())) {
      return replace();
    }
    if (EDIT.matcher(text).lookingAt()) {
      return new EditParser(this, text).edit();
    }
    Matcher explain = EXPLAIN.matcher(text);
    int start = explain.lookingAt() ? explain.end() : 0;
    if (WRITE.matcher(text).region(start, text.length()).lookingAt()) {
      throw SqlErrors.unsupported("EXPLAIN of a write, which takes dryRun in its context,");
    }
    return new Statement.Query(part(start, text.length(), SqlParser::parseQuery), start > 0);
  }

  /**
   * The table's own settings lay out its segments, so the last two clauses are skipped. No part of
   * the query may be skipped with them.
   */
  private Statement replace() {
    String masked = QUOTED_NAME.matcher(text).replaceAll(name -> "#".repeat(name.group().length()));
    Matcher parts = REPLACE.matcher(masked);
    if (!parts.matches()) {
      throw syntax(0, "expected REPLACE INTO table OVERWRITE (ALL | WHERE range) SELECT ...");
    }
    if (parts.group("layout") != null && !isLayout(masked, parts.start("layout"))) {
      throw syntax(parts.start("layout"), "PARTITIONED BY and CLUSTERED BY must end the statement");
    }
    return new Statement.Replace(
        part(parts.start("target"), parts.end("target"), SqlParser::parseExpression),
        parts.group("range") == null
            ? null
            : part(parts.start("range"), parts.end("range"), SqlParser::parseExpression),
        part(parts.start("query"), parts.end("query"), SqlParser::parseQuery));
  }

  /** Whether the rest is just a period, and then some keys. */
  private boolean isLayout(String masked, int start) {
    Matcher layout = LAYOUT.matcher(masked).region(start, masked.length());
    return !QUERY_WORD.matcher(masked).find(start)
        && layout.matches()
        && Stream.of("period", "keys")
            .filter(group -> layout.group(group) != null)
            .allMatch(group -> areKeys(text.substring(layout.start(group), layout.end(group))));
  }

  private static boolean areKeys(String list) {
    try {
      return SqlParser.create("SELECT 1 ORDER BY " + list, CONFIG).parseQuery()
              instanceof SqlOrderBy keys
          && keys.offset == null
          && keys.fetch == null;
    } catch (SqlParseException | StackOverflowError e) {
      return false;
    }
  }

  interface Rule {
    SqlNode parse(SqlParser parser) throws SqlParseException;
  }

  private SqlNode part(int start, int end, Rule rule) {
    return part("", start, end, rule);
  }

  /** Parses a part of the text after some words that make it a whole. */
  SqlNode part(String opening, int start, int end, Rule rule) {
    if (text.substring(start, end).isBlank()) {
      throw syntax(start, opening.isEmpty() ? "expected a query" : "something is missing here");
    }
    var respelled = new Respelled(opening + text.substring(start, end));
    try {
      SqlNode tree = rule.parse(SqlParser.create(respelled.text(), CONFIG));
      ForeignWords.refuse(tree, respelled.text());
      return tree;
    } catch (SqlParseException e) {
      throw describe(e, respelled, start - opening.length(), end);
    } catch (StackOverflowError e) {
      throw SqlErrors.pastLimit("nesting of expressions", ExprSize.MAX_DEPTH);
    }
  }

  private VarveException describe(SqlParseException failure, Respelled part, int start, int end) {
    if (failure.getCause() instanceof StackOverflowError) {
      return SqlErrors.pastLimit("nesting of expressions", ExprSize.MAX_DEPTH);
    }
    String message = String.valueOf(failure.getMessage());
    SqlParserPos position = failure.getPos();
    if (message.startsWith("Encountered \"<EOF>\"")) {
      return syntax(end, "the statement ends too soon");
    }
    int offset =
        Math.max(
            0,
            start + part.originOf(position == null ? 0 : Math.max(0, position.getColumnNum() - 1)));
    boolean unexpected = message.startsWith("Encountered") || message.startsWith("Incorrect");
    return syntax(
        offset,
        unexpected
            ? "unexpected here" + quotingHint(offset)
            : message.lines().findFirst().orElse(""));
  }

  /** The commonest slip is a reserved word used as a name, as in {@code AS count}. */
  private String quotingHint(int offset) {
    Matcher word = WORD.matcher(text).region(Math.min(offset, text.length()), text.length());
    if (!word.find() || (word.group().equalsIgnoreCase("AS") && !word.find())) {
      return "";
    }
    String upper = word.group().toUpperCase(Locale.ROOT);
    boolean near = word.start() <= offset + "AS ".length();
    return near && SqlParser.create("", CONFIG).getMetadata().isReservedWord(upper)
        ? ". %s is a reserved word: if it is meant as a name, write \"%s\""
            .formatted(upper, word.group())
        : "";
  }

  VarveException syntax(int shapeOffset, String problem) {
    int offset = new Lexer(lexed.query).originalOffset(shapeOffset);
    return SqlErrors.syntax(lexed.query.sql(), offset, problem);
  }

  private static final class DruidConformance extends SqlDelegatingConformance {
    DruidConformance() {
      super(SqlConformanceEnum.DEFAULT);
    }

    @Override
    public boolean isBangEqualAllowed() {
      return true;
    }

    @Override
    public boolean isPercentRemainderAllowed() {
      return true;
    }
  }
}
