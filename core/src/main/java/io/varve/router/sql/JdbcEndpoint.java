package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.varve.base.VarveException;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.calcite.avatica.AvaticaSeverity;
import org.apache.calcite.avatica.NoSuchConnectionException;
import org.apache.calcite.avatica.metrics.noop.NoopMetricsSystem;
import org.apache.calcite.avatica.remote.Handler;
import org.apache.calcite.avatica.remote.JsonHandler;
import org.apache.calcite.avatica.remote.JsonService;
import org.apache.calcite.avatica.remote.LocalService;
import org.apache.calcite.avatica.remote.Service.ErrorResponse;

/** Avatica's JSON protocol. Its server side blocks, so each request gets a virtual thread. */
final class JdbcEndpoint {
  /** The only failing status whose body the driver reads. */
  private static final int FAILED = 500;

  private final JdbcConnections connections = new JdbcConnections();
  private final SqlService service;
  private final QueryMetrics metrics;

  JdbcEndpoint(SqlService service, QueryMetrics metrics) {
    this.service = service;
    this.metrics = metrics;
  }

  CompletableFuture<HttpResponse> handle(HttpRequest http) {
    return CompletableFuture.supplyAsync(() -> respond(http), Thread::startVirtualThread);
  }

  private HttpResponse respond(HttpRequest http) {
    JdbcMeta meta =
        new JdbcMeta(
            connections.of(http.tenant()), service, metrics, http.abandoned(), http.grant());
    Handler.HandlerResponse<String> response =
        new Protocol(meta).apply(new String(http.body(), UTF_8));
    return HttpResponse.of(
        response.getStatusCode(), HttpResponse.JSON, response.getResponse().getBytes(UTF_8));
  }

  /** Reports a failure by its message, where Avatica would send stack traces. */
  private static final class Protocol extends JsonHandler {
    Protocol(JdbcMeta meta) {
      super(new LocalService(meta), NoopMetricsSystem.getInstance());
    }

    @Override
    public Handler.HandlerResponse<String> convertToErrorResponse(Exception failure) {
      ErrorResponse error =
          new ErrorResponse(
              List.of(),
              message(failure),
              failure instanceof NoSuchConnectionException
                  ? ErrorResponse.MISSING_CONNECTION_ERROR_CODE
                  : ErrorResponse.UNKNOWN_ERROR_CODE,
              ErrorResponse.UNKNOWN_SQL_STATE,
              AvaticaSeverity.ERROR,
              null);
      try {
        return new Handler.HandlerResponse<>(JsonService.MAPPER.writeValueAsString(error), FAILED);
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static String message(Exception failure) {
      return switch (failure) {
        case NoSuchConnectionException _ ->
            "This router does not know the connection: it was idle too long, or the router restarted";
        case JsonProcessingException _ -> "The body is not an Avatica request in JSON";
        default ->
            VarveException.of(failure).code() + ": " + VarveException.of(failure).getMessage();
      };
    }
  }
}
