package io.varve.writer.kafka;

import io.varve.base.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * The memory in which a writer's tasks fetch, inflate and decode records. Each takes its bytes
 * before it allocates them, and waits its turn if they are in use.
 *
 * <p>Records pass through three stages, each with its own part of the budget. A task waits only for
 * a stage beyond all that it holds, so no tasks wait for each other. What it needs of another, such
 * as a second broker's reply, it gets at once, and later tasks wait for that too. Whatever is
 * larger than its stage's whole part goes alone.
 */
public final class ReadMemory {
  /** Less is not counted, so that a quiet task never waits for a reply or a block. */
  static final int SMALL_BYTES = 64 << 10;

  /** How often one that waits asks the others to give up what they can fetch again. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  enum Stage {
    /** Brokers' replies, until their last record is taken. */
    REPLY(2),
    /** What a codec inflates whole, until its batch ends. */
    BLOCK(1),
    /** Records and their rows, until those fit in the task's own share. */
    CHUNK(5);

    private final int eighths;

    Stage(int eighths) {
      this.eighths = eighths;
    }
  }

  private static final class Part {
    final long capacity;
    final Deque<Account> waiting = new ArrayDeque<>();
    long used;

    Part(long capacity) {
      this.capacity = capacity;
    }

    boolean fits(long bytes) {
      return used == 0 || used + bytes <= capacity;
    }
  }

  private final EnumMap<Stage, Part> parts = new EnumMap<>(Stage.class);
  private final List<Account> accounts = new ArrayList<>();

  public ReadMemory(long capacity) {
    for (Stage stage : Stage.values()) {
      parts.put(stage, new Part(capacity / 8 * stage.eighths));
    }
  }

  /** For a reader that takes no records, or is alone. */
  static Account unlimited() {
    return new ReadMemory(Long.MAX_VALUE).open(() -> {});
  }

  /** {@code onWanted} hears that others have waited long. It must not block. */
  synchronized Account open(Runnable onWanted) {
    Account account = new Account(onWanted);
    accounts.add(account);
    return account;
  }

  public synchronized long used() {
    return parts.values().stream().mapToLong(part -> part.used).sum();
  }

  private Part part(Stage stage) {
    return Objects.requireNonNull(parts.get(stage));
  }

  /** What one task holds. Only one thread may take, and any may give back. */
  final class Account implements AutoCloseable {
    private final Runnable onWanted;
    private final EnumMap<Stage, Long> held = new EnumMap<>(Stage.class);
    private boolean closed;
    private volatile @Nullable Long firstNeedNanos;

    private Account(Runnable onWanted) {
      this.onWanted = onWanted;
    }

    /** It may block, and throws {@link CancellationException} once the account is closed. */
    void take(Stage stage, long bytes) {
      if (firstNeedNanos == null) {
        firstNeedNanos = Clock.SYSTEM.nanos();
      }
      synchronized (ReadMemory.this) {
        if (held.keySet().stream().allMatch(own -> own.compareTo(stage) < 0)) {
          awaitTurn(part(stage), bytes);
        }
        if (closed) {
          throw new CancellationException("the task has ended");
        }
        hold(stage, held(stage) + bytes);
      }
    }

    @SuppressWarnings("ReferenceEquality") // An account is only itself.
    private void awaitTurn(Part part, long bytes) {
      part.waiting.add(this);
      try {
        long since = Clock.SYSTEM.nanos();
        while (!closed && !(part.waiting.peek() == this && part.fits(bytes))) {
          ReadMemory.this.wait(PATIENCE.toMillis());
          if (part.waiting.peek() == this && Clock.SYSTEM.nanos() - since >= PATIENCE.toNanos()) {
            since = Clock.SYSTEM.nanos();
            accounts.stream().filter(Account::holdsReplies).forEach(other -> other.onWanted.run());
          }
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the task was interrupted");
      } finally {
        part.waiting.remove(this);
        wakeNext(part);
      }
    }

    /** Takes the bytes only if they are free, and nobody waits. */
    boolean tryTake(Stage stage, long bytes) {
      synchronized (ReadMemory.this) {
        boolean free = !closed && part(stage).waiting.isEmpty() && part(stage).fits(bytes);
        if (free) {
          hold(stage, held(stage) + bytes);
        }
        return free;
      }
    }

    /** Gives back whatever it holds beyond so many bytes. */
    void keep(Stage stage, long bytes) {
      synchronized (ReadMemory.this) {
        if (bytes < held(stage)) {
          hold(stage, Math.max(0, bytes));
          wakeNext(part(stage));
        }
      }
    }

    long held(Stage stage) {
      synchronized (ReadMemory.this) {
        return held.getOrDefault(stage, 0L);
      }
    }

    void forgetNeeds() {
      firstNeedNanos = null;
    }

    /** Only records need memory, so this tells when they began to arrive. */
    Duration sinceFirstNeed() {
      Long first = firstNeedNanos;
      return first == null ? Duration.ZERO : Duration.ofNanos(Clock.SYSTEM.nanos() - first);
    }

    boolean holdsReplies() {
      return held(Stage.REPLY) + held(Stage.BLOCK) > 0;
    }

    /** Whether others wait for what a further reply would hold. */
    boolean isContended() {
      synchronized (ReadMemory.this) {
        return !part(Stage.REPLY).waiting.isEmpty() || !part(Stage.BLOCK).waiting.isEmpty();
      }
    }

    private void hold(Stage stage, long bytes) {
      part(stage).used += bytes - held(stage);
      held.compute(stage, (_, _) -> bytes == 0 ? null : bytes);
    }

    private void wakeNext(Part part) {
      if (!part.waiting.isEmpty()) {
        ReadMemory.this.notifyAll();
      }
    }

    @Override
    public void close() {
      synchronized (ReadMemory.this) {
        closed = true;
        accounts.remove(this);
        for (Stage stage : Stage.values()) {
          hold(stage, 0);
        }
        ReadMemory.this.notifyAll();
      }
    }
  }
}
