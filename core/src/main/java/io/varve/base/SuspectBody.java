package io.varve.base;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The rows of one request, among a node's {@link Suspects}. */
public final class SuspectBody {
  private final String kind;
  private final long table;
  private final @Nullable String place;
  private final byte[] body;

  /**
   * @param kind what users call it, in one word
   * @param place what makes a repeat count once. Without that no router hands it on, and many with
   *     the same bytes may run side by side.
   */
  public SuspectBody(String kind, long table, @Nullable String place, byte[] body) {
    this.kind = kind;
    this.table = table;
    this.place = place;
    this.body = body;
  }

  /** Runs {@code reading} on this thread, unless the body has filled other heaps. */
  public <T> T read(Suspects suspects, Supplier<T> reading) {
    if (suspects.knowsAny()) {
      requireHarmless(suspects, name());
    }
    try (Suspects.Work work = suspects.watchRoutine(() -> Stream.of(name()))) {
      return work.step(reading);
    }
  }

  private void requireHarmless(Suspects suspects, String name) {
    String victim = suspects.victimOf(name);
    if (victim != null) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "%s ran out of memory while it read this %s, so it is refused for %d minutes: split it"
              .formatted(victim, kind, Suspects.BLAMED_FOR.toMinutes()));
    }
    List<String> warners = suspects.warnersOf(name);
    if (place != null && warners.size() > 1) {
      // One of them may yet store it.
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "The heaps of %s filled while they read this %s, so no other node takes it for now. See their logs."
              .formatted(String.join(" and ", warners), kind));
    }
  }

  private String name() {
    CRC32C sum = new CRC32C();
    sum.update(body);
    return "%s:table=%d,digest=%x"
        .formatted(
            kind, table, Digests.of(String.valueOf(place), body.length + " " + sum.getValue()));
  }
}
