package io.varve.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.Since;
import io.varve.base.VarveException;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.operator.Signature;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.index.Index;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job's statement was bound to when it was submitted. Its worker binds the text again, and
 * must arrive at the same {@link Signature}.
 *
 * @param views those that it reads. It keeps them, even if they are replaced while it waits
 * @param columns by the id of a table, those of its columns on which the result depends. It is all
 *     that a worker of version 6 checks
 * @param tables those that it reads or changes, other than a snapshot's, which stay as they are
 */
@Since(6)
public record JobNames(
    List<View> views,
    Map<Long, List<Integer>> columns,
    @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Table> tables) {
  private static final int MAX_CHANGES_NAMED = 8;

  /** {@code id} is 0 for the table that is created with the job. */
  @Since(7)
  public record Table(String name, long id, TableSchema schema) {
    TableView in(Timeline pinned) {
      TableView now = pinned.table(name);
      if (now == null || (id != 0 && now.id() != id)) {
        throw changed("Table " + name + " was dropped");
      }
      return now;
    }

    /** More digits, or a NOT NULL, change the checks of a value and not the value. So they stay. */
    TableView asSubmitted(TableView now) {
      List<Column> columns = new ArrayList<>();
      for (Column was : schema.columns()) {
        Column column = now.schema().columns().get(columns.size());
        boolean alike = !column.dropped() && column.kind().equals(was.kind());
        columns.add(alike ? column.named(was.name(), was.history()) : was);
      }
      return now.withSchema(schema.withColumns(columns));
    }

    Stream<String> changesIn(TableSchema now) {
      return IntStream.range(0, now.columns().size())
          .mapToObj(column -> changeOf(column, now.columns().get(column)))
          .flatMap(Optional::stream);
    }

    private Optional<String> changeOf(int column, Column now) {
      Column was = column < schema.columns().size() ? schema.columns().get(column) : null;
      String change;
      if (was == null) {
        change = now.dropped() ? null : "was added";
      } else if (!now.name().equals(was.name())) {
        change = now.dropped() ? "was dropped" : "was renamed";
      } else {
        change = now.kind().equals(was.kind()) ? null : "became " + now.spelledType();
      }
      return Optional.ofNullable(change)
          .map(
              what -> "Column %s of %s %s".formatted((was == null ? now : was).name(), name, what));
    }
  }

  /**
   * Null if there is nothing that a worker of that protocol would check.
   *
   * @param target the table that it changes, if any
   */
  public static @Nullable JobNames of(
      Plan plan, @Nullable String target, Timeline timeline, int protocol) {
    List<TableView> named =
        Stream.concat(Stream.ofNullable(target), plan.presentTables().stream())
            .distinct()
            .map(timeline::requireTable)
            .toList();
    if (protocol >= 7) {
      return new JobNames(
          plan.views().views(),
          Map.of(),
          named.stream().map(each -> new Table(each.name(), each.id(), each.schema())).toList());
    }
    // Rows that are only copied stay the same rows without a column.
    boolean copies =
        !plan.compound()
            && plan.root().input() instanceof Operator.Scan
            && Stages.onlyProjects(plan.root().select());
    Map<Long, List<Integer>> columns = new TreeMap<>();
    for (TableView table : named) {
      if (table.id() != 0) {
        IntStream read = copies ? IntStream.empty() : plan.columnsRead(table.name()).stream();
        columns.put(table.id(), read.filter(id -> !table.schema().isDropped(id)).boxed().toList());
      }
    }
    return protocol < 6 ? null : new JobNames(plan.views().views(), columns, null);
  }

  /**
   * Binds a job's text to the tables at its lock, and fails with {@code CONFLICT} unless it means
   * there what it did.
   *
   * @param target the table that it changes, if any
   */
  public static <T> T rebind(
      @Nullable JobNames names,
      @Nullable String target,
      Timeline pinned,
      Function<TimelineTables, T> binder,
      Function<T, Plan> planOf) {
    if (names == null) {
      return binder.apply(new TimelineTables(pinned, _ -> null));
    }
    names.columns.forEach((id, read) -> requireKept(pinned.tableWithId(id), read));
    List<Table> altered =
        Objects.requireNonNullElse(names.tables, List.<Table>of()).stream()
            .filter(then -> !then.in(pinned).schema().columns().equals(then.schema.columns()))
            .toList();
    T now = binder.apply(names.withViews(pinned));
    if (altered.isEmpty()) {
      return now;
    }
    Index<String, TableView> submitted = pinned.tableIndex();
    for (Table table : altered) {
      submitted = submitted.with(table.asSubmitted(table.in(pinned)));
    }
    Timeline past = Timeline.ofTables(pinned.commit(), pinned.nextOrigin(), submitted);
    Plan then = planOf.apply(binder.apply(names.withViews(past)));
    List<String> wanted =
        IntStream.range(0, then.names().size())
            .filter(id -> target == null || !isLeftBehind(then, id, pinned.requireTable(target)))
            .mapToObj(then.names()::get)
            .toList();
    if (!Signature.of(planOf.apply(now)).agreesWith(Signature.of(then), wanted)) {
      throw changed(
          altered.stream()
              .flatMap(table -> table.changesIn(table.in(pinned).schema()))
              .limit(MAX_CHANGES_NAMED)
              .collect(Collectors.joining(". ")));
    }
    return now;
  }

  /** Whether a column is dropped, and no value that was meant for it can go to a later one. */
  private static boolean isLeftBehind(Plan then, int id, TableView target) {
    List<Column> columns = target.schema().columns();
    return columns.get(id).dropped()
        && (columns.size() == then.names().size()
            || then.names().get(id).equals(columns.get(id).name())
            || Operators.copiedFrom(target.name(), then.root(), id, -1).allMatch(at -> at == id));
  }

  private TimelineTables withViews(Timeline timeline) {
    List<View> sorted = views.stream().sorted(Comparator.comparing(View::name)).toList();
    return new TimelineTables(timeline, _ -> null, Index.of(View.ORDER, sorted));
  }

  private static void requireKept(@Nullable TableView table, List<Integer> read) {
    if (table == null) {
      throw changed("One of its tables was dropped");
    }
    for (int id : read) {
      if (table.schema().isDropped(id)) {
        String name = table.schema().columns().get(id).names().getLast().text();
        throw changed("Column %s of %s was dropped".formatted(name, table.name()));
      }
    }
  }

  private static VarveException changed(String what) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "The statement no longer means what it did when it was submitted. " + what);
  }
}
