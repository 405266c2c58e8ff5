package io.varve.cli.rehearsal;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Bears with a slow node until the rehearsal's time is up, since a busy machine makes those. */
final class PatientSocket implements Closeable {
  private static final int POLL_MILLIS = 50;

  final DataInputStream in;

  private final Socket socket;
  private final BooleanSupplier timeIsUp;

  PatientSocket(int port, BooleanSupplier timeIsUp) throws IOException {
    this.timeIsUp = timeIsUp;
    socket = new Socket(Cast.HOST, port);
    socket.setSoTimeout(POLL_MILLIS);
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(new Patient(socket.getInputStream())));
  }

  void write(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Waits before a refused request is sent again. */
  void pause() throws Caller.TimeIsUp {
    requireTime();
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
  }

  private void requireTime() throws Caller.TimeIsUp {
    if (timeIsUp.getAsBoolean()) {
      throw new Caller.TimeIsUp();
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
