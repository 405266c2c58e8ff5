package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.ColumnType;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.avatica.Meta;

/**
 * {@link Ddl} over JDBC. Avatica repeats a request whose answer is lost, so Varve's driver gives
 * each change an id: in a closing comment, or after a prepared statement's parameters.
 */
final class JdbcDdl {
  private static final Pattern CLOSING_ID = Pattern.compile("\n-- requestId (\\S++)\\z");

  private JdbcDdl() {}

  static Meta.Signature signature(String sql, int parameters) {
    List<Value> nulls = Collections.nCopies(parameters, Value.nullOf(ColumnType.STRING));
    if (DdlParser.parse(new SqlQuery(sql, nulls, SqlQuery.DEFAULT_ZONE, 0))
        instanceof Ddl.Show show) {
      return JdbcTypes.signature(sql, Listings.columnsOf(show), parameters);
    }
    Meta.Signature plain = JdbcTypes.signature(sql, List.of(), parameters);
    return Meta.Signature.create(
        List.of(), sql, plain.parameters, plain.cursorFactory, Meta.StatementType.OTHER_DML);
  }

  static DdlCall callOf(
      String sql,
      List<Value> values,
      QueryContext context,
      Grant grant,
      CompletableFuture<Void> abandoned) {
    Matcher comment = CLOSING_ID.matcher(JdbcTypes.requireWhole(sql));
    String id = null;
    List<Value> parameters = values;
    if (!values.isEmpty() && values.size() == Lexed.countParameters(sql) + 1) {
      id = values.getLast().text();
      parameters = values.subList(0, values.size() - 1);
    } else if (comment.find()) {
      id = comment.group(1);
    }
    return new DdlCall(
        context.query(sql, parameters, System.currentTimeMillis()), context, id, grant, abandoned);
  }

  static DdlCall identified(DdlCall call) {
    if (call.requestId() == null) {
      throw new VarveException(
          ErrorCode.SQL_UNSUPPORTED,
          "This driver could send a change twice. Use Varve's own, of this release or a later one");
    }
    return call;
  }

  static Meta.ExecuteResult counted(Meta.StatementHandle statement, DdlService.Changed change) {
    Long rows = change.rows();
    if (rows == null) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "This INSERT has taken effect, but its answer was lost with its count. Do not repeat it");
    }
    return new Meta.ExecuteResult(
        List.of(Meta.MetaResultSet.count(statement.connectionId, statement.id, rows)));
  }
}
