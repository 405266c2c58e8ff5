package io.varve.query.sql.parse;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;

/** Gives an expression's columns other names, and leaves the rest of its text as it is. */
public final class Renaming {
  private Renaming() {}

  public static String of(String sql, UnaryOperator<String> names) {
    Lexed lexed = Lexed.ofJob(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));
    StringBuilder renamed = new StringBuilder(sql);
    namesIn(lexed)
        .descendingMap()
        .forEach((offset, old) -> {
          String now = names.apply(old);
          if (!now.equals(old)) {
            // The position of a name in parentheses is theirs.
            int first = offset;
            while ("( ".indexOf(lexed.shape.text().charAt(first)) >= 0) {
              first++;
            }
            int start = new Lexer(lexed.query).originalOffset(first);
            int length = (sql.charAt(start) == '"' ? quoted(old) : old).length();
            renamed.replace(start, start + length, quoted(now));
          }
        });
    return renamed.toString();
  }

  /** By their offsets in the shape. */
  private static NavigableMap<Integer, String> namesIn(Lexed lexed) {
    NavigableMap<Integer, String> found = new TreeMap<>();
    var parsed = new Respelled(lexed.shape.text());
    var _ =
        Parser.condition(lexed)
            .accept(
                new SqlBasicVisitor<@Nullable Void>() {
                  @Override
                  public @Nullable Void visit(SqlIdentifier name) {
                    if (name.isSimple()) {
                      found.put(
                          parsed.originOf(name.getParserPosition().getColumnNum() - 1),
                          name.getSimple());
                    }
                    return null;
                  }
                });
    return found;
  }

  private static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
