package io.varve.router.postgres.catalog;

import io.varve.router.postgres.types.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One entry of a FROM clause, with the row of it that expressions now read. */
final class Range implements Scan {
  final String name;
  final List<Field> fields;

  /** The columns that USING has merged into those of another range. */
  final Set<String> merged = new HashSet<>();

  /** All nulls where an outer join found none. */
  @Nullable Object[] row;

  private final Relation relation;
  private final Work work;
  private final @Nullable Object[] nulls;
  private final List<Term> filters = new ArrayList<>();
  private @Nullable Lookup lookup;

  /** Finds the rows whose column equals a value from other ranges. */
  private final class Lookup {
    final int column;
    final Term sought;
    final Map<Object, List<@Nullable Object[]>> index = new HashMap<>();
    List<@Nullable Object[]> indexed = List.of();

    Lookup(int column, Term sought) {
      this.column = column;
      this.sought = sought;
    }

    @SuppressWarnings("ReferenceEquality") // A relation promises the same list for the same rows.
    List<@Nullable Object[]> among(List<@Nullable Object[]> rows) {
      if (rows != indexed) {
        indexed = rows;
        index.clear();
        work.hold(rows.size());
        for (@Nullable Object[] each : rows) {
          index.computeIfAbsent(Values.keyOf(each[column], work), _ -> new ArrayList<>()).add(each);
        }
      }
      return rows.isEmpty()
          ? rows
          : index.getOrDefault(Values.keyOf(sought.value(), work), List.of());
    }
  }

  Range(String name, Relation relation, Work work) {
    this.name = name;
    this.relation = relation;
    this.fields = relation.fields();
    this.work = work;
    this.nulls = new Object[fields.size()];
    this.row = nulls;
  }

  void clear() {
    row = nulls;
  }

  Term column(int index) {
    return new Term(fields.get(index).type(), () -> row[index]);
  }

  @Override
  public List<Range> ranges() {
    return List.of(this);
  }

  @Override
  public void require(Condition condition) {
    filters.add(condition.term());
    for (Equality equality : condition.equalities()) {
      if (lookup == null && equality.range().equals(this)) {
        lookup = new Lookup(equality.column(), equality.other());
      }
    }
  }

  @Override
  public void forEach(Runnable next) {
    List<@Nullable Object[]> rows = relation.rows().get();
    for (@Nullable Object[] each : lookup == null ? rows : lookup.among(rows)) {
      work.step();
      row = each;
      if (Scan.allHold(filters)) {
        next.run();
      }
    }
  }
}
