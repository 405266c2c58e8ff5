package io.varve.query.sql.parse;

import java.util.List;
import java.util.Objects;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Walks what Calcite has parsed. */
public final class SqlTrees {
  private SqlTrees() {}

  public static List<SqlNode> partsOf(SqlNode node) {
    List<SqlNode> parts =
        switch (node) {
          case SqlNodeList list -> list;
          case SqlCall call -> call.getOperandList();
          default -> List.of();
        };
    return parts.stream().filter(Objects::nonNull).toList();
  }
}
