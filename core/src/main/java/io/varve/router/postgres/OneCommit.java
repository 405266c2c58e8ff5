package io.varve.router.postgres;

import io.netty.channel.EventLoop;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.scatter.HeldCommit;
import io.varve.router.sql.SqlResult;
import io.varve.timeline.SameRows;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction's queries to the commit that its first one read. Stores hold that only for
 * some seconds. After those, a query reads the latest commit, and is refused if one of its tables
 * has changed. Used only on the channel's loop.
 */
final class OneCommit implements AutoCloseable {
  private final EventLoop loop;

  /** Null once it has lapsed. */
  private @Nullable HeldCommit held = new HeldCommit();

  /** Null until a query has read a table. */
  private @Nullable Future<?> lapse;

  private long commit;

  /**
   * What each name stood for at the commit. An idle transaction gives that up if memory is short.
   */
  private final Map<String, SoftReference<Object>> named = new HashMap<>();

  OneCommit(EventLoop loop) {
    this.loop = loop;
  }

  /** For the next query. */
  @Nullable HeldCommit held() {
    return held;
  }

  /**
   * Refuses an answer that may differ from the one at the transaction's commit.
   *
   * @param used what {@link #held} gave its query
   * @param latest no older than the answer
   * @param names include those of the tables and views that its query names
   */
  void check(
      SqlResult answer,
      @Nullable HeldCommit used,
      long minCommit,
      Timeline latest,
      Supplier<Stream<String>> names) {
    if (lapse == null && used != null) {
      Timeline read = used.fix(answer.commit());
      if (read != null) {
        commit = answer.commit();
        lapse =
            loop.schedule(
                () -> lapse(read), used.left(System.nanoTime()).toNanos(), TimeUnit.NANOSECONDS);
      }
    } else if (used == null
        ? names.get().anyMatch(name -> hasChanged(name, latest))
        : minCommit > commit) {
      throw SqlState.SERIALIZATION.failure(
          "This query cannot be answered at commit %d, which its transaction reads. End the transaction, or use autocommit or READ COMMITTED"
              .formatted(commit));
    }
  }

  private void lapse(Timeline read) {
    read.tables().forEach(table -> named.put(table.name(), new SoftReference<>(table)));
    read.views().stream().forEach(view -> named.put(view.name(), new SoftReference<>(view)));
    close();
  }

  @SuppressWarnings("ReferenceEquality") // Timelines share what has not changed.
  private boolean hasChanged(String name, Timeline latest) {
    View view = latest.views().find(name);
    Object now = view == null ? latest.table(name) : view;
    SoftReference<Object> then = named.get(name);
    if (now == null || then == null) {
      return now != null || then != null;
    }
    if (then.get() instanceof TableView before && now instanceof TableView table) {
      return !SameRows.in(before, table);
    }
    return then.get() != now
        || (view != null
            && view.inputs().stream()
                .anyMatch(input -> hasChanged(input.names().getFirst(), latest)));
  }

  @Override
  public void close() {
    if (held != null) {
      held.close();
      held = null;
    }
    if (lapse != null) {
      lapse.cancel(false);
    }
  }
}
