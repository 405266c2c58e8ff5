package io.varve.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** The cores that Linux may run this process on. */
public final class Affinity {
  private static final File THREADS = new File("/proc/self/task");

  private Affinity() {}

  /** Takes the cores' numbers, with commas between them. */
  @SuppressWarnings("restricted")
  public static void set(String cores) {
    BitSet mask = new BitSet();
    Arrays.stream(cores.split(",", -1)).mapToInt(Integer::parseInt).forEach(mask::set);
    Linker linker = Linker.nativeLinker();
    MethodHandle setOne =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("sched_setaffinity"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bits = arena.allocateFrom(JAVA_LONG, mask.toLongArray());
      // Each thread has its own, and one that has yet to be changed may start another.
      Set<String> changed = new HashSet<>();
      for (int before = -1; before < changed.size(); ) {
        before = changed.size();
        for (String thread : Objects.requireNonNull(THREADS.list())) {
          if (changed.add(thread)) {
            var _ = (int) setOne.invokeExact(Integer.parseInt(thread), bits.byteSize(), bits);
          }
        }
      }
    } catch (Throwable impossible) {
      throw new LinkageError("A native call threw", impossible);
    }
  }
}
