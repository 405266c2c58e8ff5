package io.varve.audit;

import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The clock, threads and subprocesses. */
final class Tasks {
  private static final long EPOCH = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

  private Tasks() {}

  /** Epoch milliseconds, so that they match the nodes' logs, but never stepping back. */
  static long now() {
    return EPOCH + System.nanoTime() / 1_000_000;
  }

  static void say(String line) {
    System.out.println(Instant.ofEpochMilli(now()) + " " + line);
  }

  static void sleep(long millis) {
    sleepUntil(now() + millis);
  }

  static void sleepUntil(long time) {
    while (now() < time) {
      LockSupport.parkNanos((time - now()) * 1_000_000);
    }
  }

  /** Whether the condition came true within a minute. */
  static boolean await(BooleanSupplier condition) {
    for (long deadline = now() + 60_000; now() < deadline; sleep(100)) {
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  static CompletableFuture<Void> spawn(Runnable task) {
    return CompletableFuture.runAsync(task, each -> Thread.ofPlatform().daemon().start(each));
  }

  static <T> void together(Collection<T> items, Consumer<T> task) {
    items.stream()
        .map(item -> spawn(() -> task.accept(item)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  record Exit(int code, String output) {}

  static Exit attempt(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = process.inputReader().readAllAsString();
      return new Exit(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new IllegalStateException("Cannot run " + command, e);
    }
  }

  static String run(String... command) {
    Exit exit = attempt(List.of(command));
    if (exit.code != 0) {
      throw new IllegalStateException(String.join(" ", command) + " failed: " + exit.output);
    }
    return exit.output;
  }
}
