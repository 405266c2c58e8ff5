package io.varve.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.apache.calcite.avatica.AvaticaConnection;
import org.apache.calcite.avatica.AvaticaStatement;
import org.apache.calcite.avatica.Meta;

/** Ends each change with a comment that holds its {@link Changes id}. */
final class VarveStatement extends AvaticaStatement {
  VarveStatement(
      AvaticaConnection connection,
      Meta.StatementHandle handle,
      int type,
      int concurrency,
      int holdability) {
    super(connection, handle, type, concurrency, holdability);
  }

  @Override
  public ResultSet executeQuery(String sql) throws SQLException {
    if (Changes.isOne(sql)) {
      throw Changes.givesNoRows();
    }
    return super.executeQuery(sql);
  }

  @Override
  protected void executeInternal(String sql) throws SQLException {
    if (Changes.isOne(sql)) {
      Changes.requireAllowed(connection);
      super.executeInternal(sql + "\n-- requestId " + Changes.newId());
    } else {
      super.executeInternal(sql);
    }
  }
}
