package io.varve.router.sql;

import io.varve.base.Clock;
import io.varve.router.sql.JdbcConnections.Held;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The prepared SQL and the open results of JDBC statements. Clients vanish without closing them, so
 * room is made by dropping: from the caller that holds most, what it has left alone longest, and
 * results before SQL. Safe for many threads.
 */
final class JdbcStatements<K> {
  private final long capacity;
  private final Duration maxIdle;
  private final Clock clock;

  /** In the order of their last use, as each caller's are. */
  private final SequencedMap<K, Entry> entries = new LinkedHashMap<>();

  private final Map<String, Caller> callers = new HashMap<>();
  private long bytes;

  private record Entry(String caller, Held held, long bytes, long usedNanos) {}

  private final class Caller {
    final SequencedSet<K> withResult = new LinkedHashSet<>();
    final SequencedSet<K> withoutResult = new LinkedHashSet<>();
    long bytes;

    SequencedSet<K> placeOf(Held held) {
      return held.result() == null ? withoutResult : withResult;
    }
  }

  JdbcStatements(long capacity, Duration maxIdle, Clock clock) {
    this.capacity = capacity;
    this.maxIdle = maxIdle;
    this.clock = clock;
  }

  synchronized void put(K key, String caller, Held held) {
    dropIdle();
    remove(key);
    // A result that can never fit must not push the others out first.
    add(key, caller, held.bytes() > capacity ? new Held(held.sql(), null) : held);
    while (bytes > capacity) {
      dropFrom(Collections.max(callers.values(), Comparator.comparingLong(it -> it.bytes)));
    }
  }

  synchronized @Nullable Held get(K key) {
    dropIdle();
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    remove(key);
    add(key, new Entry(entry.caller, entry.held, entry.bytes, clock.nanos()));
    return entry.held;
  }

  synchronized void remove(K key) {
    Entry entry = entries.remove(key);
    if (entry == null) {
      return;
    }
    Caller caller = Objects.requireNonNull(callers.get(entry.caller));
    caller.placeOf(entry.held).remove(key);
    caller.bytes -= entry.bytes;
    bytes -= entry.bytes;
    if (caller.withResult.isEmpty() && caller.withoutResult.isEmpty()) {
      callers.remove(entry.caller);
    }
  }

  private void add(K key, String caller, Held held) {
    add(key, new Entry(caller, held, held.bytes(), clock.nanos()));
  }

  private void add(K key, Entry entry) {
    Caller caller = callers.computeIfAbsent(entry.caller, _ -> new Caller());
    entries.put(key, entry);
    caller.placeOf(entry.held).add(key);
    caller.bytes += entry.bytes;
    bytes += entry.bytes;
  }

  private void dropFrom(Caller caller) {
    K key = (caller.withResult.isEmpty() ? caller.withoutResult : caller.withResult).getFirst();
    Entry entry = Objects.requireNonNull(entries.get(key));
    remove(key);
    if (entry.held.result() != null) {
      add(key, entry.caller, new Held(entry.held.sql(), null));
    }
  }

  private void dropIdle() {
    long now = clock.nanos();
    while (!entries.isEmpty()
        && now - entries.firstEntry().getValue().usedNanos > maxIdle.toNanos()) {
      remove(entries.firstEntry().getKey());
    }
  }
}
