package io.varve.timeline.catalog;

import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.timeline.TableView;
import io.varve.timeline.View;
import io.varve.timeline.command.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps views whole: nothing that one needs can go, and none reads itself. */
record ViewRules(State state) {
  private static final int MAX_VIEWS = 10_000;
  private static final long MAX_BYTES = 32 << 20;

  Outcome put(View view) {
    Definitions.requireName("view", view.name());
    if (state.tables.has(view.name())) {
      throw Refusal.conflict("There is a table named " + view.name() + " already");
    }
    view.inputs().forEach(this::requireCurrent);
    requireNoCycle(view);
    for (View reader : readersOf(view.name())) {
      for (View.Field field : Objects.requireNonNull(reader.input(view.name())).fields()) {
        if (!view.columnNames().contains(field.name())) {
          throw Refusal.conflict(
              "View %s must keep its column %s, since view %s reads it"
                  .formatted(view.name(), field.name(), reader.name()));
        }
      }
    }
    state.views = state.views.with(view);
    Refusal.limit(state.views.size(), MAX_VIEWS, "views");
    Refusal.limit(state.views.stream().mapToLong(Sizes::of).sum(), MAX_BYTES, "bytes in all views");
    return state.done();
  }

  /** A router bound the view at an earlier commit. */
  private void requireCurrent(View.Input input) {
    View inner = state.views.find(input.name());
    TableView table = state.tables.find(input.name());
    boolean current =
        input.isView()
            ? inner != null
                && input.fields().stream()
                    .allMatch(each -> inner.columnNames().contains(each.name()))
            : table != null
                && table.id() == input.table()
                && lost(input, table.schema()).isEmpty()
                && input.fields().stream()
                    .allMatch(each ->
                        each.kind() == null
                            || each.isOfTheKindOf(table.schema().columns().get(each.id())));
    if (!current) {
      throw new Refusal(Outcome.Reason.FENCED, input.name() + " was changed meanwhile: try again");
    }
  }

  private void requireNoCycle(View view) {
    Set<String> reached = new HashSet<>();
    Deque<View> pending = new ArrayDeque<>(List.of(view));
    while (!pending.isEmpty()) {
      for (View.Input input : pending.pop().inputs()) {
        if (input.isView() && reached.add(input.name())) {
          pending.push(Objects.requireNonNull(state.views.find(input.name())));
        }
      }
    }
    if (reached.contains(view.name())) {
      throw Refusal.conflict("View " + view.name() + " would read itself");
    }
  }

  Outcome drop(String name) {
    if (!state.views.has(name)) {
      throw Refusal.notFound("There is no view named " + name);
    }
    List<View> readers = readersOf(name);
    if (!readers.isEmpty()) {
      throw needed("View " + name, readers.getFirst());
    }
    state.views = state.views.without(name);
    return state.done();
  }

  void requireNoneNamed(String name) {
    if (state.views.has(name)) {
      throw Refusal.conflict("There is a view named " + name + " already");
    }
  }

  void requireUnread(TableView table) {
    forEachInput(
        table,
        (view, _) -> {
          throw needed("Table " + table.name(), view);
        });
  }

  void requireColumnsKept(TableView table, TableSchema altered) {
    forEachInput(
        table,
        (view, input) ->
            lost(input, altered)
                .ifPresent(field -> {
                  throw needed("Column " + table.schema().columns().get(field.id()).name(), view);
                }));
    if (state.rules.since(Rules.V7)) {
      forEachInput(table, (view, input) -> requireKindsKept(view, input, table.schema(), altered));
    }
  }

  /** The same text may compute other values from another kind of column, or none at all. */
  private static void requireKindsKept(
      View view, View.Input input, TableSchema old, TableSchema altered) {
    for (View.Field field : input.fields()) {
      if (field.needed()) {
        Column was = old.columns().get(field.id());
        Column now = altered.columns().get(field.id());
        if (!now.kind().equals(was.kind())) {
          throw Refusal.conflict(
              "Column %s cannot become %s, since view %s needs it: replace or drop that first"
                  .formatted(was.name(), now.spelledType(), view.name()));
        }
      }
    }
  }

  /** Notes the name under which tenants may have filters on a table from now on. */
  void renamed(TableView table, String to) {
    for (View view : state.views) {
      update(
          view,
          input ->
              input.table() != table.id()
                  ? input
                  : new View.Input(
                      input.name(),
                      input.table(),
                      input.fields(),
                      Stream.concat(
                              input.laterNames().stream().filter(name -> !name.equals(to)),
                              Stream.of(to))
                          .toList(),
                      input.swappedOut()));
    }
  }

  private void update(View view, UnaryOperator<View.Input> change) {
    List<View.Input> inputs = view.inputs().stream().map(change).toList();
    if (!inputs.equals(view.inputs())) {
      state.views = state.views.with(view.withInputs(inputs));
    }
  }

  /** Has the views of each of two tables read the other, whose columns they find by name. */
  void swap(TableView one, TableView other) {
    for (View view : state.views) {
      update(
          view,
          input ->
              input.table() == one.id()
                  ? moved(view, input, one, other)
                  : input.table() == other.id() ? moved(view, input, other, one) : input);
    }
  }

  private View.Input moved(View view, View.Input input, TableView from, TableView to) {
    List<View.Field> fields = new ArrayList<>();
    for (View.Field field : input.fields()) {
      Column old = field.id() < 0 ? null : from.schema().columns().get(field.id());
      int id = old == null || old.dropped() ? -1 : to.schema().indexOf(old.name());
      Column now = id < 0 ? null : to.schema().columns().get(id);
      boolean fits =
          old != null
              && now != null
              && (state.rules.since(Rules.V7)
                  ? old.kind().equals(now.kind())
                  : readAlike(old, now));
      if (old != null && field.needed() && !fits) {
        throw Refusal.conflict(
            "View %s needs a column %s of the type %s, which table %s lacks"
                .formatted(view.name(), old.name(), old.spelledType(), to.name()));
      }
      fields.add(new View.Field(field.name(), fits ? id : -1, field.needed(), field.kind()));
    }
    List<View.Holder> swappedOut =
        input.tablesSoFar().stream()
            .filter(former -> state.rules.since(Rules.V7) && former.table() != to.id())
            .filter(former ->
                state.named.stream().anyMatch(then -> then.tableWithId(former.table()) != null))
            .toList();
    return new View.Input(
        input.name(),
        to.id(),
        List.copyOf(fields),
        input.laterNames(),
        swappedOut.isEmpty() ? null : swappedOut);
  }

  /** As a column is before and after it is widened. */
  static boolean readAlike(Column one, Column other) {
    return one.type() == other.type()
        && (one.nested() == null) == (other.nested() == null)
        && scaleOf(one) == scaleOf(other);
  }

  private static int scaleOf(Column column) {
    return column.decimal() == null ? 0 : column.decimal().scale();
  }

  private static Optional<View.Field> lost(View.Input input, TableSchema schema) {
    return input.fields().stream()
        .filter(field -> field.needed() && schema.isDropped(field.id()))
        .findFirst();
  }

  private void forEachInput(TableView table, BiConsumer<View, View.Input> visitor) {
    for (View view : state.views) {
      view.inputs().stream()
          .filter(input -> input.table() == table.id())
          .forEach(input -> visitor.accept(view, input));
    }
  }

  private List<View> readersOf(String name) {
    return state.views.stream().filter(view -> view.readsView(name)).toList();
  }

  private static Refusal needed(String what, View reader) {
    return Refusal.conflict(
        "%s cannot be dropped, since view %s needs it: replace or drop that first"
            .formatted(what, reader.name()));
  }
}
