package io.varve.bench.rig;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A TCP proxy that can hold back either direction, as a network that drops packets would. */
final class Relay implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final ServerSocket listener = new ServerSocket();
  private final InetSocketAddress target;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private boolean holdsRequests;
  private boolean holdsReplies;

  Relay(InetSocketAddress address, InetSocketAddress target) throws IOException {
    this.target = target;
    listener.bind(address);
    Thread.startVirtualThread(this::accept);
  }

  /** Adds to the directions that are held. */
  synchronized void hold(boolean requests, boolean replies) {
    holdsRequests |= requests;
    holdsReplies |= replies;
  }

  synchronized void release(boolean deliver) {
    if (!deliver && (holdsRequests || holdsReplies)) {
      sockets.forEach(Relay::end);
    }
    holdsRequests = false;
    holdsReplies = false;
    notifyAll();
  }

  @Override
  public void close() {
    end(listener);
    sockets.forEach(Relay::end);
    release(false);
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> serve(caller));
      }
    } catch (IOException closed) {
      // The relay has ended.
    }
  }

  private void serve(Socket caller) {
    Socket callee = new Socket();
    sockets.add(caller);
    sockets.add(callee);
    try (caller;
        callee) {
      awaitPassage(true);
      callee.connect(target);
      caller.setTcpNoDelay(true);
      callee.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> copy(callee, caller, false));
      copy(caller, callee, true);
    } catch (IOException refused) {
      // The caller sees its connection end.
    } finally {
      sockets.remove(caller);
      sockets.remove(callee);
    }
  }

  private void copy(Socket from, Socket to, boolean requests) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        awaitPassage(requests);
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException broken) {
      // Passed on below, as the end of the stream is.
    }
    awaitPassage(requests);
    end(to);
  }

  private synchronized void awaitPassage(boolean requests) {
    try {
      while (requests ? holdsRequests : holdsReplies) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void end(Closeable socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // It is of no more use either way.
    }
  }
}
