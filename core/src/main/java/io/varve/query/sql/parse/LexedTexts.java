package io.varve.query.sql.parse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lexes a statement with parameters only once, since its text comes again. Thread-safe. */
public final class LexedTexts {
  private static final int MAX_BYTES = 4 << 20;
  private static final int BYTES_A_CHARACTER = 32;
  private static final Value UNUSED = Value.ofLong(0);

  private final Cache<Text, Form> forms =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES / BYTES_A_CHARACTER)
          .<Text, Form>weigher((text, _) -> text.sql.length())
          .executor(Runnable::run)
          .build();

  /** All of a query that decides its shape, except for its parameters. */
  private record Text(String sql, boolean strictCasts, boolean postgres) {}

  /**
   * @param slots without the time
   * @param sources for each of those, the parameter that replaces it, or -1
   */
  private record Form(
      Lexed.Shape shape, List<Value> slots, IntList sources, int parameters, int tokens) {
    /** Null unless the parameters are of the same kinds. */
    @Nullable Lexed filled(SqlQuery query) {
      if (query.parameters().size() != parameters) {
        return null;
      }
      List<Value> all = new ArrayList<>(slots.size() + 1);
      for (int slot = 0; slot < slots.size(); slot++) {
        int source = sources.getInt(slot);
        all.add(source < 0 ? slots.get(slot) : query.parameters().get(source));
        if (source >= 0 && Lexer.kindOf(all.getLast()) != shape.kinds().charAt(slot)) {
          return null;
        }
      }
      all.add(Value.ofTimestamp(query.now()));
      return new Lexed(query, shape, all, tokens, null, Map.of(), List.of());
    }
  }

  /** Gives what {@link Lexed#of(SqlQuery)} does. */
  public Lexed of(SqlQuery query) {
    if (query.parameters().isEmpty() || !areSlots(query.parameters())) {
      return Lexed.of(query);
    }
    var text = new Text(query.sql(), query.strictCasts(), query.postgres());
    Form known = forms.getIfPresent(text);
    Lexed filled = known == null ? null : known.filled(query);
    if (filled != null) {
      return filled;
    }
    Lexer.requireShort(query.sql());
    Lexer lexer = new Lexer(query);
    Lexed fresh = lexer.lex();
    if (fresh.snapshots.isEmpty()) {
      // A parameter may be large, and is not kept.
      List<Value> written =
          IntStream.range(0, lexer.sources.size())
              .mapToObj(slot -> lexer.sources.getInt(slot) < 0 ? fresh.slots.get(slot) : UNUSED)
              .toList();
      forms.put(
          text,
          new Form(fresh.shape, written, lexer.sources, query.parameters().size(), fresh.tokens));
    }
    return fresh;
  }

  /** The lexer respells dates, fine times and decimals. */
  private static boolean areSlots(List<Value> parameters) {
    for (Value value : parameters) {
      if (value.text() != null && value.type() != ColumnType.STRING) {
        return false;
      }
    }
    return true;
  }
}
