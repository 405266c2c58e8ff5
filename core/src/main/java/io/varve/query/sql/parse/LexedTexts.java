package io.varve.query.sql.parse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lexes a statement with parameters only once, since its text comes again. Thread-safe. */
public final class LexedTexts {
  private static final int MAX_BYTES = 4 << 20;
  private static final int BYTES_A_CHARACTER = 32;

  private final Cache<String, Form> forms =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BYTES / BYTES_A_CHARACTER)
          .<String, Form>weigher((sql, _) -> sql.length())
          .executor(Runnable::run)
          .build();

  /**
   * @param slots with null for each parameter, and without the time
   */
  private record Form(Lexed.Shape shape, List<@Nullable Value> slots, int parameters, int tokens) {
    /** Null unless the parameters are of the same kinds. */
    @Nullable Lexed filled(SqlQuery query) {
      if (query.parameters().size() != parameters) {
        return null;
      }
      List<Value> all = new ArrayList<>(slots.size() + 1);
      int next = 0;
      for (Value written : slots) {
        Value value = written == null ? query.parameters().get(next++) : written;
        if (written == null && Lexer.kindOf(value) != shape.kinds().charAt(all.size())) {
          return null;
        }
        all.add(value);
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
    Form known = forms.getIfPresent(query.sql());
    Lexed filled = known == null ? null : known.filled(query);
    if (filled != null) {
      return filled;
    }
    Lexer.requireShort(query.sql());
    Lexer lexer = new Lexer(query);
    Lexed fresh = lexer.lex();
    if (fresh.snapshots.isEmpty()) {
      List<@Nullable Value> slots = new ArrayList<>(fresh.slots.subList(0, fresh.slots.size() - 1));
      lexer.given.stream().forEach(slot -> slots.set(slot, null));
      forms.put(query.sql(), new Form(fresh.shape, slots, query.parameters().size(), fresh.tokens));
    }
    return fresh;
  }

  /** The lexer respells dates and decimals. */
  private static boolean areSlots(List<Value> parameters) {
    for (Value value : parameters) {
      if (value.text() != null && value.type() != ColumnType.STRING) {
        return false;
      }
    }
    return true;
  }
}
