package io.varve.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;

/** As much of S3 as makes its client load its classes. It keeps nothing, and makes up replies. */
final class StandInBucket implements AutoCloseable {
  static final byte[] LISTING =
      """
      <ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>made-up</Key><Size>1</Size>\
      <LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>\
      """
          .getBytes(UTF_8);

  private final HttpServer server = HttpServer.create(new InetSocketAddress(Cast.HOST, 0), 0);

  StandInBucket() throws IOException {
    server.createContext("/", StandInBucket::answer);
    server.start();
  }

  String location() {
    return "s3://made-up?endpoint=http://%s:%d"
        .formatted(Cast.HOST.getHostAddress(), server.getAddress().getPort());
  }

  /** Every object holds the listing. */
  private static void answer(HttpExchange call) throws IOException {
    try (call) {
      call.getRequestBody().transferTo(OutputStream.nullOutputStream());
      call.getResponseHeaders().add("ETag", "\"made-up\"");
      switch (call.getRequestMethod()) {
        case "GET" -> {
          call.sendResponseHeaders(200, LISTING.length);
          call.getResponseBody().write(LISTING);
        }
        case "DELETE" -> call.sendResponseHeaders(204, -1);
        default -> call.sendResponseHeaders(200, -1);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
