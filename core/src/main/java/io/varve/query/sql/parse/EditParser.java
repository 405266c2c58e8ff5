package io.varve.query.sql.parse;

import io.varve.query.sql.parse.Statement.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDelete;
import org.apache.calcite.sql.SqlInsert;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUpdate;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParser;
import org.jspecify.annotations.Nullable;

/** Cuts a DELETE, an UPDATE or a MERGE into clauses that Calcite can parse. */
final class EditParser {
  private static final String SELECT = "SELECT * FROM ";

  private final Parser parser;

  /** The tokens outside parentheses and CASE, and then an empty one. */
  private final List<Token> outer = new ArrayList<>();

  EditParser(Parser parser, String text) {
    this.parser = parser;

    int parentheses = 0;
    int cases = 0;
    for (Token token : Token.of(text)) {
      if (parentheses == 0 && cases == 0) {
        outer.add(token);
      }
      parentheses += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      cases += token.is("CASE") ? 1 : token.is("END") ? -1 : 0;
    }
    outer.add(new Token("", text.length(), text.length()));
  }

  Statement.Edit edit() {
    if (at(0, "MERGE")) {
      return merge();
    }
    boolean deletes = at(0, "DELETE");
    int joins = find(deletes ? "USING" : "FROM", 0);
    SqlNode head = parser.part("", 0, startOf(joins), SqlParser::parseStmt);
    SqlNode target;
    SqlNode where;
    Action action;
    if (head instanceof SqlUpdate update) {
      target = aliased(update.getTargetTable(), update.getAlias());
      where = update.getCondition();
      action = updating(Action.Rows.MATCHED, null, update);
    } else {
      SqlDelete delete = (SqlDelete) head;
      target = aliased(delete.getTargetTable(), delete.getAlias());
      where = delete.getCondition();
      action = new Action(Action.Rows.MATCHED, null, Action.Verb.DELETE, List.of(), List.of());
    }
    if (joins == last()) {
      return new Statement.Edit(target, null, where, List.of(action));
    }
    if (where != null) {
      throw parser.syntax(startOf(joins), "this must come before WHERE");
    }
    SqlSelect tail = from(joins + 1, last());
    return new Statement.Edit(target, tail.getFrom(), tail.getWhere(), List.of(action));
  }

  private static SqlNode aliased(SqlNode table, @Nullable SqlNode alias) {
    return alias == null
        ? table
        : SqlStdOperatorTable.AS.createCall(table.getParserPosition(), table, alias);
  }

  private Statement.Edit merge() {
    int using = find("USING", 0);
    int when = find("WHEN", using);
    int on = when;
    while (on > using && !at(on, "ON")) {
      on--;
    }
    if (!at(1, "INTO") || on == using || when == last()) {
      throw parser.syntax(0, "expected MERGE INTO table USING source ON condition WHEN ...");
    }
    List<Action> actions = new ArrayList<>();
    for (int start = when, end; start < last(); start = end) {
      end = find("WHEN", start + 1);
      actions.add(action(start + 1, end));
    }
    return new Statement.Edit(
        tables(2, using), tables(using + 1, on), expression(on + 1, when), List.copyOf(actions));
  }

  /** What follows a WHEN. */
  private Action action(int start, int end) {
    boolean matched = at(start, "MATCHED");
    int then = find("THEN", start);
    if ((!matched && !(at(start, "NOT") && at(start + 1, "MATCHED"))) || then >= end) {
      throw parser.syntax(startOf(start), "expected [NOT] MATCHED [AND condition] THEN");
    }
    int next = start + (matched ? 1 : 2);
    Action.Rows rows = matched ? Action.Rows.MATCHED : Action.Rows.ONLY_IN_SOURCE;
    if (!matched && at(next, "BY") && (at(next + 1, "SOURCE") || at(next + 1, "TARGET"))) {
      rows = at(next + 1, "SOURCE") ? Action.Rows.ONLY_IN_TARGET : rows;
      next += 2;
    }
    if (next < then && !at(next, "AND")) {
      throw parser.syntax(startOf(next), "expected AND or THEN");
    }
    return verb(rows, next < then ? expression(next + 1, then) : null, then + 1, end);
  }

  private Action verb(Action.Rows rows, @Nullable SqlNode condition, int start, int end) {
    boolean inserts = rows == Action.Rows.ONLY_IN_SOURCE;
    if (at(start, "DO") && at(start + 1, "NOTHING") && start + 2 == end) {
      return new Action(rows, condition, Action.Verb.NOTHING, List.of(), List.of());
    }
    if (!inserts && at(start, "DELETE") && start + 1 == end) {
      return new Action(rows, condition, Action.Verb.DELETE, List.of(), List.of());
    }
    if (!inserts
        && at(start, "UPDATE")
        && at(start + 1, "SET")
        && part("UPDATE t ", start + 1, end, SqlParser::parseStmt) instanceof SqlUpdate update
        && update.getCondition() == null) {
      return updating(rows, condition, update);
    }
    if (inserts
        && at(start, "INSERT")
        && (at(start + 1, "(") || at(start + 1, "VALUES"))
        && part("INSERT INTO t ", start + 1, end, SqlParser::parseStmt) instanceof SqlInsert insert
        && insert.getSource() instanceof SqlCall values
        && values.getKind() == SqlKind.VALUES
        && values.operandCount() == 1) {
      return new Action(
          rows,
          condition,
          Action.Verb.INSERT,
          insert.getTargetColumnList() == null ? List.of() : insert.getTargetColumnList(),
          values.<SqlCall>operand(0).getOperandList());
    }
    throw parser.syntax(
        startOf(start),
        inserts
            ? "expected INSERT [(columns)] VALUES (values) or DO NOTHING"
            : "expected UPDATE SET, DELETE or DO NOTHING");
  }

  private static Action updating(Action.Rows rows, @Nullable SqlNode condition, SqlUpdate update) {
    return new Action(
        rows,
        condition,
        Action.Verb.UPDATE,
        update.getTargetColumnList(),
        update.getSourceExpressionList());
  }

  private SqlNode tables(int start, int end) {
    SqlSelect select = from(start, end);
    if (select.getWhere() != null) {
      throw parser.syntax(startOf(find("WHERE", start)), "put the WHERE in a subquery");
    }
    return Objects.requireNonNull(select.getFrom());
  }

  /** Tables, and perhaps a WHERE. */
  private SqlSelect from(int start, int end) {
    if (part(SELECT, start, end, SqlParser::parseQuery) instanceof SqlSelect select
        && select.getGroup() == null
        && select.getHaving() == null
        && select.getQualify() == null
        && select.getWindowList().isEmpty()) {
      return select;
    }
    throw parser.syntax(startOf(start), "put a query that groups, sorts or limits in parentheses");
  }

  private SqlNode expression(int start, int end) {
    return part(" ", start, end, SqlParser::parseExpression);
  }

  private SqlNode part(String opening, int start, int end, Parser.Rule rule) {
    return parser.part(opening, startOf(start), startOf(end), rule);
  }

  /** The next place of a keyword, or else the last. That of IS DISTINCT FROM begins no clause. */
  private int find(String word, int from) {
    int place = from;
    while (place < last() && (!at(place, word) || (place > 0 && at(place - 1, "DISTINCT")))) {
      place++;
    }
    return place;
  }

  private boolean at(int place, String word) {
    return place < last() && outer.get(place).is(word);
  }

  private int startOf(int place) {
    return outer.get(Math.min(place, last())).start();
  }

  private int last() {
    return outer.size() - 1;
  }
}
