package io.varve.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands before an HTTP server on loopback, and spoils chosen replies. */
final class SpoilingProxy implements AutoCloseable {
  private static final String BLANK_LINE = "\r\n\r\n";
  private static final Pattern LENGTH = Pattern.compile("(?i)\r\ncontent-length: (\\d+)");

  /** With the first two, the server never gets the request. */
  enum Fault {
    EMPTY_200,
    ERROR_IN_200,
    CUT_BEFORE_STATUS,
    CUT_AFTER_STATUS,
    CUT_IN_LENGTH,
    CUT_IN_LAST_HEADER,
    CUT_AFTER_HEADERS,
    CUT_IN_BODY
  }

  private record Plan(Fault fault, int first, int count, AtomicInteger requests) {}

  private final InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
  private final ServerSocket listener = new ServerSocket(0, 50, loopback);
  private final int serverPort;
  private volatile Plan plan = new Plan(Fault.EMPTY_200, 0, 0, new AtomicInteger());

  SpoilingProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Spoils {@code count} replies after the next {@code first}. */
  void spoil(Fault fault, int first, int count) {
    plan = new Plan(fault, first, count, new AtomicInteger());
  }

  /** How many have come since {@link #spoil}. */
  int requests() {
    return plan.requests().get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException _) {
      // It was closed.
    }
  }

  private void serve(Socket client) {
    try (client) {
      String request = readRequest(new BufferedInputStream(client.getInputStream()));
      Plan now = plan;
      int past = now.requests().getAndIncrement() - now.first();
      String reply =
          past >= 0 && past < now.count() ? spoiled(now.fault(), request) : forward(request);
      client.getOutputStream().write(reply.getBytes(ISO_8859_1));
    } catch (IOException _) {
      // The client has given up.
    }
  }

  private static String readRequest(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf(BLANK_LINE, head.length() - BLANK_LINE.length()) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    Matcher length = LENGTH.matcher(head);
    byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return head.toString()
            .replaceAll("(?i)\r\nconnection: [^\r]*", "")
            .replace(BLANK_LINE, "\r\nConnection: close" + BLANK_LINE)
        + new String(body, ISO_8859_1);
  }

  private String forward(String request) throws IOException {
    try (Socket server = new Socket(loopback, serverPort)) {
      server.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(server.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private String spoiled(Fault fault, String request) throws IOException {
    String reply =
        switch (fault) {
          case EMPTY_200 -> ok("");
          case ERROR_IN_200 -> ok("<Error><Code>InternalError</Code></Error>");
          default -> forward(request);
        };
    int headers = reply.indexOf(BLANK_LINE);
    int body = headers + BLANK_LINE.length();
    Matcher length = LENGTH.matcher(reply);
    return reply.substring(
        0,
        switch (fault) {
          case EMPTY_200, ERROR_IN_200 -> reply.length();
          case CUT_BEFORE_STATUS -> 0;
          case CUT_AFTER_STATUS -> reply.indexOf('\n') + 1;
          case CUT_IN_LENGTH -> length.find() ? length.start(1) + 1 : headers;
          case CUT_IN_LAST_HEADER -> headers - 1;
          case CUT_AFTER_HEADERS -> body;
          case CUT_IN_BODY -> (body + reply.length()) / 2;
        });
  }

  private static String ok(String body) {
    return "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: "
        + body.length()
        + BLANK_LINE
        + body;
  }
}
