package io.varve.router.postgres;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.types.PgType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queries on tables that have been prepared, by their text. Each connection of a pool prepares
 * the same ones, and a pool grows just when the router is slow. Thread-safe.
 */
final class KnownQueries {
  private static final long MAX_BYTES = 4 << 20;

  /** No client has these, so they never change. */
  private final Cache<String, Prepared> byText =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES)
          .<String, Prepared>weigher(
              (sql, query) -> (int) Math.min(query.bytes() + 2L * sql.length(), Integer.MAX_VALUE))
          .executor(Runnable::run)
          .build();

  @Nullable Prepared find(String sql, List<PgType> declared) {
    Prepared known = byText.getIfPresent(sql);
    return known == null ? null : new Prepared(known, declared);
  }

  void note(String sql, Prepared statement) {
    if (statement.command instanceof Command.Query && statement.onTables != null) {
      byText.put(sql, new Prepared(statement, List.of()));
    }
  }
}
