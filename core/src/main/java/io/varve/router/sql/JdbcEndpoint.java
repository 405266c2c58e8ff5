package io.varve.router.sql;

import com.fasterxml.jackson.core.JsonParser;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.JsonBody;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.calcite.avatica.AvaticaSeverity;
import org.apache.calcite.avatica.NoSuchConnectionException;
import org.apache.calcite.avatica.remote.JsonService;
import org.apache.calcite.avatica.remote.LocalService;
import org.apache.calcite.avatica.remote.Service;
import org.apache.calcite.avatica.remote.Service.ErrorResponse;

/** Avatica's JSON protocol. Its server side blocks, so each request gets a virtual thread. */
final class JdbcEndpoint {
  /** The only failing status whose body the driver reads. */
  private static final int FAILED = 500;

  private static final int USUAL_BYTES = 8 << 10;
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);

  private final JdbcConnections connections = new JdbcConnections();
  private final SqlService service;
  private final DdlService statements;
  private final QueryMetrics metrics;
  private final MemoryPool memory;

  JdbcEndpoint(SqlService service, DdlService statements, QueryMetrics metrics, MemoryPool memory) {
    this.statements = statements;
    this.service = service;
    this.metrics = metrics;
    this.memory = memory;
  }

  CompletableFuture<HttpResponse> handle(HttpRequest http, JdbcDialect dialect) {
    return CompletableFuture.supplyAsync(() -> respond(http, dialect), Thread::startVirtualThread);
  }

  private HttpResponse respond(HttpRequest http, JdbcDialect dialect) {
    try (QueryMemory account = memory.open()) {
      JdbcMeta meta =
          new JdbcMeta(
              connections.of(http.tenant()), dialect, service, statements, metrics, http, account);
      return write(200, apply(new LocalService(meta), read(http.body())), account);
    } catch (RuntimeException failure) {
      return write(FAILED, error(failure), QueryMemory.UNCOUNTED);
    }
  }

  private static Service.Request read(byte[] whole) {
    try {
      byte[] body = withoutSignature(whole);
      JsonBody.requireShort(body);
      return JsonService.MAPPER.readValue(Texts.ofUtf8(body, "The body"), Service.Request.class);
    } catch (IOException _) {
      throw VarveException.badInput(
          "The body is not an Avatica request in JSON, or a parameter is a NaN or an infinity");
    }
  }

  /**
   * To execute a statement, the driver sends back the router's description of each column and
   * parameter, which is of no use and may be most of the request.
   */
  private static byte[] withoutSignature(byte[] body) throws IOException {
    if (body.length <= JsonBody.MAX_BYTES) {
      return body;
    }
    try (JsonParser json = JsonService.MAPPER.createParser(body)) {
      while (json.nextToken() != null
          && json.currentLocation().getByteOffset() <= JsonBody.MAX_BYTES) {
        if (json.isExpectedStartObjectToken() && "signature".equals(json.currentName())) {
          int start = (int) json.currentTokenLocation().getByteOffset();
          int end = (int) json.skipChildren().currentLocation().getByteOffset();
          return ByteBuffer.allocate(body.length - (end - start) + NULL.length)
              .put(body, 0, start)
              .put(NULL)
              .put(body, end, body.length - end)
              .array();
        }
      }
    }
    return body;
  }

  /** Avatica's own handler would build the whole answer as a string, which nothing counts. */
  private static Service.Response apply(Service service, Service.Request request) {
    try {
      return (Service.Response)
          Service.class.getMethod("apply", request.getClass()).invoke(service, request);
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    }
  }

  private static HttpResponse write(int status, Service.Response response, QueryMemory account) {
    TextBuffer text = new TextBuffer(USUAL_BYTES, account);
    OutputStream out =
        new OutputStream() {
          @Override
          public void write(int one) {
            text.put(new byte[] {(byte) one});
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            text.put(Arrays.copyOfRange(bytes, offset, offset + length));
          }
        };
    try {
      JsonService.MAPPER.writeValue(out, response);
    } catch (IOException e) {
      throw e.getCause() instanceof VarveException refusal ? refusal : new UncheckedIOException(e);
    }
    return new HttpResponse(status, HttpResponse.JSON, Map.of(), text.finish());
  }

  /** Reports a failure by its message, where Avatica would send stack traces. */
  private static ErrorResponse error(RuntimeException failure) {
    boolean unknown = failure instanceof NoSuchConnectionException;
    String message =
        unknown
            ? "This router does not know the connection: it is new or was idle too long, or the router"
                + " restarted. With transparent_reconnection=true in the URL the driver reopens it"
            : VarveException.of(failure).code() + ": " + VarveException.of(failure).getMessage();
    // Of a failure to prepare, the driver prints only the list.
    return new ErrorResponse(
        List.of(message),
        message,
        unknown ? ErrorResponse.MISSING_CONNECTION_ERROR_CODE : ErrorResponse.UNKNOWN_ERROR_CODE,
        ErrorResponse.UNKNOWN_SQL_STATE,
        AvaticaSeverity.ERROR,
        null);
  }
}
