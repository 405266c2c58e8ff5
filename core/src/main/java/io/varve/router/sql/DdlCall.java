package io.varve.router.sql;

import io.varve.http.Grant;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.api.Sending;
import io.varve.router.scatter.QueryOptions;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One sending of a {@link Ddl} statement.
 *
 * @param abandoned completes if the client stops waiting
 */
record DdlCall(
    SqlQuery query,
    QueryContext context,
    @Nullable String requestId,
    Grant grant,
    CompletableFuture<Void> abandoned) {

  Sending sending() {
    return Sending.of(requestId, query);
  }

  QueryOptions options() {
    return context.options(abandoned);
  }
}
