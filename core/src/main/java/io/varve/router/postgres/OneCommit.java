package io.varve.router.postgres;

import io.netty.channel.EventLoop;
import io.varve.base.Clock;
import io.varve.base.VarveException;
import io.varve.query.sql.relation.Source;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.scatter.HeldCommit;
import io.varve.router.sql.SqlResult;
import io.varve.timeline.SameRows;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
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
  private SoftReference<@Nullable HeldCommit> lapsed = new SoftReference<>(null);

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

  /** For a query on the catalog, which needs no store to keep the commit. */
  HeldCommit forCatalog() {
    HeldCommit kept = held == null ? lapsed.get() : held;
    if (kept == null) {
      throw unanswerable();
    }
    return kept;
  }

  /** For the answer of a query that was given {@link #held}. The first one settles the commit. */
  void checkHeld(SqlResult answer, HeldCommit used, Settings settings) {
    if (lapse == null) {
      Timeline read = used.fix(answer.commit());
      if (read != null) {
        commit = answer.commit();
        lapse =
            loop.schedule(
                () -> lapse(read), used.left(Clock.SYSTEM.nanos()).toNanos(), TimeUnit.NANOSECONDS);
      }
    } else if (!settings.isRecentEnough(answer)) {
      throw unanswerable();
    }
  }

  /**
   * Refuses a later commit's answer if it may differ from the one at the transaction's.
   *
   * @param inputs the tables and views that its plan reads
   * @param latest no older than the answer
   */
  void checkUnchanged(List<Source> inputs, Timeline latest) {
    for (Source input : inputs) {
      boolean changed =
          input instanceof Source.Table table
              ? table.snapshot() == null && hasChanged(table.name(), latest)
              : hasAnyChanged(latest);
      if (changed) {
        throw unanswerable();
      }
    }
  }

  private VarveException unanswerable() {
    return SqlState.SERIALIZATION.failure(
        "This query cannot be answered at commit %d, which its transaction reads. End the transaction, or use READ COMMITTED"
            .formatted(commit));
  }

  /** System tables tell of all tables, and of their files too. */
  @SuppressWarnings("ReferenceEquality") // Timelines share what has not changed.
  private boolean hasAnyChanged(Timeline latest) {
    return named.size() != latest.tables().size() + latest.views().stream().count()
        || named.entrySet().stream()
            .anyMatch(then -> {
              Object now = holderOf(then.getKey(), latest);
              return now == null || now != then.getValue().get();
            });
  }

  private static @Nullable Object holderOf(String name, Timeline timeline) {
    View view = timeline.views().find(name);
    return view == null ? timeline.table(name) : view;
  }

  private void lapse(Timeline read) {
    read.tables().forEach(table -> named.put(table.name(), new SoftReference<>(table)));
    read.views().stream().forEach(view -> named.put(view.name(), new SoftReference<>(view)));
    lapsed = new SoftReference<>(held);
    close();
  }

  @SuppressWarnings("ReferenceEquality") // Timelines share what has not changed.
  private boolean hasChanged(String name, Timeline latest) {
    Object now = holderOf(name, latest);
    SoftReference<Object> then = named.get(name);
    if (now == null || then == null) {
      return now != null || then != null;
    }
    if (then.get() instanceof TableView before && now instanceof TableView table) {
      return !SameRows.in(before, table);
    }
    return then.get() != now;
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
