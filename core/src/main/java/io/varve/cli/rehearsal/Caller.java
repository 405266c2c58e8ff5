package io.varve.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One HTTP connection. The JDK's clients would take as much compiling as the server does. It bears
 * with a slow or refusing node until the rehearsal's time is up, since a busy machine makes those.
 */
final class Caller implements AutoCloseable {
  private static final int POLL_MILLIS = 50;
  private static final Set<Integer> PASSING_REFUSALS = Set.of(429, 503, 504);
  private static final String LENGTH = "content-length: ";
  private static final String STATUS = "HTTP/1.1 ";

  record Reply(int status, String body) {}

  /** Ends a rehearsal, and is no failure of it. */
  static final class TimeIsUp extends IOException {}

  private final Socket socket;
  private final InputStream in;
  private final String token;
  private final BooleanSupplier timeIsUp;

  Caller(int port, String token, BooleanSupplier timeIsUp) throws IOException {
    this.timeIsUp = timeIsUp;
    this.token = token;
    socket = new Socket(Cast.HOST, port);
    socket.setSoTimeout(POLL_MILLIS);
    socket.setTcpNoDelay(true);
    in = new BufferedInputStream(new Patient(socket.getInputStream()));
  }

  /** The body of an answer that must be a success. */
  String require(String request, String type, String body) throws IOException {
    Reply reply = send(request, type, body);
    while (PASSING_REFUSALS.contains(reply.status())) {
      requireTime();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
      reply = send(request, type, body);
    }
    if (reply.status() / 100 != 2) {
      throw new IOException(request + " got " + reply);
    }
    return reply.body();
  }

  /** {@code request} is a verb and a path, and {@code body} is ASCII. */
  Reply send(String request, String type, String body) throws IOException {
    write(request, type, body);
    return read();
  }

  void write(String request, String type, String body) throws IOException {
    String whole =
        request
            + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
            + token
            + "\r\nContent-Type: "
            + type
            + "\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + body;
    socket.getOutputStream().write(whole.getBytes(UTF_8));
  }

  Reply read() throws IOException {
    int status = Integer.parseInt(line(), STATUS.length(), STATUS.length() + 3, 10);
    int length = 0;
    for (String header = line(); !header.isEmpty(); header = line()) {
      if (header.regionMatches(true, 0, LENGTH, 0, LENGTH.length())) {
        length = Integer.parseInt(header.substring(LENGTH.length()));
      }
    }
    return new Reply(status, new String(in.readNBytes(length), UTF_8));
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  void requireTime() throws TimeIsUp {
    if (timeIsUp.getAsBoolean()) {
      throw new TimeIsUp();
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private final class Patient extends FilterInputStream {
    Patient(InputStream socket) {
      super(socket);
    }

    @Override
    public int read(byte[] bytes, int from, int length) throws IOException {
      while (true) {
        try {
          return super.read(bytes, from, length);
        } catch (SocketTimeoutException _) {
          requireTime();
        }
      }
    }
  }
}
