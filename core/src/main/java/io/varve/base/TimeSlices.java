package io.varve.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks Linux to run a thread in short time slices, or in fewer of them.
 *
 * <p>A thread that wakes on a busy core normally waits up to 3 ms for the running one's slice to
 * end. Since Linux 6.12 one with a shorter slice goes first. It gets no more CPU than before, and
 * needs no privilege. Older kernels and other systems ignore the request.
 */
public final class TimeSlices {
  /** The number of {@code sched_setattr}. That of {@code sched_getattr} is the next. */
  private static final @Nullable Long SET_ATTRIBUTES =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
          .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

  // The layout of struct sched_attr.
  private static final long SIZE = 48;
  private static final long FLAGS = 8;
  private static final long NICE = 16;
  private static final long RUNTIME = 24;

  /** Threads that this one starts get the usual slice. */
  private static final long RESET_ON_FORK = 1;

  private static final long THIS_THREAD = 0;

  private static final int NICEST = 19;

  private TimeSlices() {}

  /** A factory whose threads run in slices of a given length. */
  public static ThreadFactory of(Duration slice, ThreadFactory threads) {
    return changing(
        attributes -> {
          attributes.set(JAVA_LONG, FLAGS, RESET_ON_FORK);
          attributes.set(JAVA_LONG, RUNTIME, slice.toNanos());
        },
        threads);
  }

  /** A factory whose threads are so much nicer than the process, and give way on a busy core. */
  public static ThreadFactory nice(int niceness, ThreadFactory threads) {
    return changing(
        attributes -> {
          int wanted = Math.min(NICEST, processNiceness() + niceness);
          attributes.set(JAVA_INT, NICE, Math.max(wanted, attributes.get(JAVA_INT, NICE)));
        },
        threads);
  }

  private static int processNiceness() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SIZE, Long.BYTES);
      if (SET_ATTRIBUTES != null) {
        syscall(SET_ATTRIBUTES + 1, ProcessHandle.current().pid(), attributes, SIZE);
      }
      return attributes.get(JAVA_INT, NICE);
    }
  }

  private static ThreadFactory changing(Consumer<MemorySegment> change, ThreadFactory threads) {
    return task ->
        threads.newThread(() -> {
          request(change);
          task.run();
        });
  }

  private static void request(Consumer<MemorySegment> change) {
    if (SET_ATTRIBUTES == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SIZE, Long.BYTES);
      if (syscall(SET_ATTRIBUTES + 1, THIS_THREAD, attributes, SIZE) == 0) {
        attributes.set(JAVA_INT, 0, (int) SIZE);
        change.accept(attributes);
        syscall(SET_ATTRIBUTES, THIS_THREAD, attributes, 0);
      }
    }
  }

  @SuppressWarnings("restricted")
  private static long syscall(long number, long thread, MemorySegment attributes, long third) {
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try {
      return (long) syscall.invokeExact(number, thread, attributes, third, 0L);
    } catch (Throwable impossible) {
      throw new LinkageError("A native call threw", impossible);
    }
  }
}
