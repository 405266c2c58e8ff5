package io.varve.router.postgres.catalog;

import io.varve.router.postgres.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that a part of a query can see, inside those of the parts around it. */
final class Scope {
  final List<Range> ranges = new ArrayList<>();
  final Map<String, Shared> shared = new HashMap<>();
  private final @Nullable Scope around;

  record Column(Range range, int index) {}

  /** A query of WITH, with the outer ranges that its rows depend on. */
  record Shared(Relation relation, Set<Range> reads) {}

  Scope(@Nullable Scope around) {
    this.around = around;
  }

  @Nullable Shared sharedAs(String name) {
    return shared.containsKey(name) || around == null ? shared.get(name) : around.sharedAs(name);
  }

  boolean sees(Range range) {
    return ranges.contains(range) || (around != null && around.sees(range));
  }

  static @Nullable Column find(List<Range> ranges, List<String> parts) {
    String name = parts.getLast();
    Column found = null;
    for (Range range : ranges) {
      boolean named =
          parts.size() == 1
              ? !range.merged.contains(name)
              : range.name.equals(parts.get(parts.size() - 2));
      for (int i = 0; named && i < range.fields.size(); i++) {
        if (range.fields.get(i).name().equals(name)) {
          if (found != null) {
            throw SqlState.AMBIGUOUS_COLUMN.failure("The column " + name + " is ambiguous");
          }
          found = new Column(range, i);
        }
      }
    }
    return found;
  }

  Column require(List<String> parts) {
    Column own = find(ranges, parts);
    if (own != null) {
      return own;
    }
    if (around == null) {
      throw SqlState.NO_COLUMN.failure("Column " + String.join(".", parts) + " not found");
    }
    return around.require(parts);
  }
}
