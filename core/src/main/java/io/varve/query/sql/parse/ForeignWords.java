package io.varve.query.sql.parse;

import static java.util.regex.Pattern.CASE_INSENSITIVE;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/**
 * Refuses other dialects' keywords where Calcite takes them for aliases, as in {@code a ANTI JOIN
 * b}. Such a word is an alias after AS, in quotes, or if it qualifies a column.
 */
final class ForeignWords {
  private static final String OF_JOINS =
      "(?:LEFT_?|RIGHT_?)?(?:ANTI|SEMI)|POSITIONAL|PASTE|SPLICE|NEAREST|EXCEPTION";
  private static final String OF_VALUES = "ISNULL|NOTNULL";
  private static final String OF_TABLES = "FINAL";

  private static final Pattern ANY =
      Pattern.compile(
          "\\b(?:%s|%s|%s)\\b".formatted(OF_JOINS, OF_VALUES, OF_TABLES), CASE_INSENSITIVE);
  private static final Pattern JOIN =
      Pattern.compile(
          "(?:%s) (?:(?:INNER|LEFT|RIGHT|FULL|OUTER|CROSS) )*JOIN\\b".formatted(OF_JOINS),
          CASE_INSENSITIVE);
  private static final Pattern QUALIFIER = Pattern.compile("\\b(\\w++)\"? ?\\.");
  private static final Pattern POSTFIX = Pattern.compile(OF_VALUES, CASE_INSENSITIVE);
  private static final Pattern AS = Pattern.compile("(?<![\\p{L}\\d_$])AS ", CASE_INSENSITIVE);

  private final String text;
  private final Set<String> qualifiers;

  private ForeignWords(String text) {
    this.text = text;
    this.qualifiers =
        QUALIFIER.matcher(text).results().map(found -> found.group(1)).collect(Collectors.toSet());
  }

  /** {@code text} is the part of a shape that was parsed as {@code tree}. */
  static void refuse(SqlNode tree, String text) {
    if (ANY.matcher(text).find()) {
      new ForeignWords(text).search(tree);
    }
  }

  private void search(SqlNode tree) {
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(tree));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      for (SqlNode part : SqlTrees.partsOf(node)) {
        if (part.getKind() == SqlKind.AS) {
          check((SqlCall) part, /* item= */ node instanceof SqlNodeList);
        }
        pending.push(part);
      }
    }
  }

  private void check(SqlCall aliased, boolean item) {
    if (!(aliased.operand(1) instanceof SqlIdentifier alias)
        || alias.getParserPosition().isQuoted()
        || !ANY.matcher(alias.getSimple()).matches()) {
      return;
    }
    String word = alias.getSimple();
    int at = alias.getParserPosition().getColumnNum() - 1; // A shape is one line.
    SqlNode value = aliased.operand(0);
    boolean keyword =
        item
            ? POSTFIX.matcher(word).matches()
                && value.getKind() != SqlKind.IS_NULL
                && value.getKind() != SqlKind.IS_NOT_NULL
            : !qualifies(word)
                && (standsAt(JOIN, at)
                    || (word.equalsIgnoreCase(OF_TABLES) && value instanceof SqlIdentifier));
    if (keyword && !standsAt(AS, Math.max(0, at - "AS ".length()))) {
      throw SqlErrors.unsupported(
          "%s%s, or such an alias without AS,".formatted(word, standsAt(JOIN, at) ? " JOIN" : ""));
    }
  }

  private boolean standsAt(Pattern words, int offset) {
    Matcher matcher = words.matcher(text).useTransparentBounds(true);
    return matcher.region(offset, text.length()).lookingAt();
  }

  private boolean qualifies(String word) {
    return qualifiers.contains(word);
  }
}
