package io.varve.query.sql.parse;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import org.apache.calcite.sql.JoinType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.Set;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import io.varve.base.VarveException;
/**
 * Reads DuckDB's {@code ASOF [LEFT] JOIN}. Calcite knows another form, so it is given the text
 * without that word, and the joins of its tree are then marked.
 */
final class AsofJoins {
  private static final Pattern WORDS =
      Pattern.compile(
          "\"[^\"]*+\"|(?<![\\p{L}\\d_$.])(?<word>ASOF )(?=(?<rest>(?:(?:INNER|LEFT|RIGHT|FULL|OUTER|CROSS) )*JOIN)\\b)",
          Pattern.CASE_INSENSITIVE);

  private final StringBuilder text;

  /** Where the words of each such join end. */
  private final Set<Integer> ends = new HashSet<>();

  AsofJoins(String shape) {
    text = new StringBuilder(shape);
    for (Matcher found = WORDS.matcher(shape); found.find(); ) {
      if (found.group("word") != null) {
        text.replace(found.start(), found.end(), " ".repeat(found.group().length()));
        ends.add(found.end("rest"));
      }
    }
  }

  /** The shape for Calcite, in which every other word has kept its place. */
  String text() {
    return text.toString();
  }

  void mark(SqlNode tree) {
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(tree));
    while (!ends.isEmpty() && !pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (node instanceof SqlJoin join) {
        mark(join, join.getJoinTypeNode().getParserPosition());
      }
      SqlTrees.partsOf(node).forEach(pending::push);
    }
    if (!ends.isEmpty()) {
      throw misplaced();
    }
  }

  private void mark(SqlJoin join, SqlParserPos words) {
    if (ends.remove(words.getEndColumnNum())) { // A shape is one line.
      JoinType type =
          switch (join.getJoinType()) {
            case INNER -> JoinType.ASOF;
            case LEFT -> JoinType.LEFT_ASOF;
            default -> throw misplaced();
          };
      join.setOperand(2, type.symbol(words));
    }
  }

  private static VarveException misplaced() {
    return SqlErrors.invalid("Expected ASOF JOIN or ASOF LEFT JOIN");
  }
}
