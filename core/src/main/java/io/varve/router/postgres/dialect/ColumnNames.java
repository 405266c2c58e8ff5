package io.varve.router.postgres.dialect;

import io.varve.router.postgres.types.Field;
import io.varve.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Gives a result's unnamed columns the names that Postgres would, which programs rely on. */
public final class ColumnNames {
  private static final String UNNAMED = "EXPR$";
  private static final Set<String> ENDS_ITEMS =
      Token.words("from where group order limit union except intersect");

  private final List<String> ofItems = new ArrayList<>();

  public ColumnNames(Tokens tokens) {
    int[] openings = tokens.openings();
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      if (openings[at] >= 0) {
        continue;
      }
      if (!ofItems.isEmpty() && token.isAny(ENDS_ITEMS)) {
        return;
      }
      if (token.is("select") || (token.is(",") && !ofItems.isEmpty())) {
        ofItems.add(nameOf(tokens, openings, tokens.get(at + 1).is("distinct") ? at + 2 : at + 1));
      }
    }
  }

  /** An item that is one call or one column, with or without a cast, takes its name. */
  private static String nameOf(Tokens tokens, int[] openings, int start) {
    if (tokens.get(start).is("case")) {
      return "case";
    }
    if (tokens.get(start).isName() && tokens.get(start + 1).is(".")) {
      return nameOf(tokens, openings, start + 2);
    }
    int end = start + 1;
    if (tokens.get(end).is("(")) {
      do {
        end++;
      } while (end < openings.length && openings[end] >= 0);
    }
    Token after = tokens.get(end);
    boolean alone = after.kind() != Token.Kind.SYMBOL || after.is(",") || after.is("::");
    Token first = tokens.get(start);
    if (alone && first.is("cast")) {
      return nameOf(tokens, openings, start + 2);
    }
    return alone && (first.isName() || first.text().startsWith("current_"))
        ? first.text()
        : "?column?";
  }

  public List<Field> fieldsOf(List<Column> columns) {
    List<Field> fields = new ArrayList<>(columns.size());
    for (Column column : columns) {
      Field field = Field.of(column);
      boolean renamed = column.name().startsWith(UNNAMED) && columns.size() == ofItems.size();
      fields.add(
          renamed ? new Field(ofItems.get(fields.size()), field.type(), field.modifier()) : field);
    }
    return fields;
  }
}
