package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.schema.FilterNames;
import io.varve.timeline.TableView;
import org.jspecify.annotations.Nullable;

/**
 * Tenants' filters go by a table's name. When a rebuilt table takes that over, none of them may
 * come to mean another column.
 */
record FilterRules(State state) {
  /** Before they exchange their names. */
  void swapping(TableView one, TableView other) {
    succeed(other, one);
    succeed(one, other);
  }

  /** Before it gets the name, which its original may have left by a rename or a drop. */
  void renaming(TableView table, String to) {
    TableFacts former = TableFacts.ofFormer(state, to);
    succeed(former == null ? null : former.view(), table);
    leaving(table);
  }

  /** It may be a copy of a table that was renamed to make way. After a drop, it begins afresh. */
  void created(TableView table) {
    succeed(withId(lastNamed(table.name())), table);
  }

  /** Before it gives up its name. */
  void leaving(TableView table) {
    if (state.rules.since(Rules.V7)) {
      state.definitions = state.definitions.with(keyOf(table.name()), table.id(), state.done());
    }
  }

  private void succeed(@Nullable TableView former, TableView heir) {
    if (state.rules.since(Rules.V7) && former != null && former.id() != heir.id()) {
      state.put(heir.withSchema(FilterNames.inPlaceOf(former.schema(), heir.schema())));
    }
  }

  /** The id of the table that has recently left a name, or 0. */
  long lastNamed(String name) {
    Memory.Memo memo = state.definitions.find(keyOf(name));
    return memo == null ? 0 : memo.seq();
  }

  private @Nullable TableView withId(long id) {
    return id == 0 ? null : state.timeline().tableWithId(id);
  }

  private static long keyOf(String name) {
    return Digests.of("left", name);
  }
}
