package io.varve.timeline.catalog;

import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.FieldPaths;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One half of a swap: a table is about to get another's name, and with it that table's readers and
 * producers.
 */
record Succession(TableFacts old, TableFacts heir) {

  /** Refuses a swap that would silently lose values, corrections or a stream. */
  void check(State state) {
    if (old.isFed(heir)) {
      requireSameInput(old.view().schema(), schema());
    }
    CopyGaps gaps = CopyGaps.between(old, heir).orElse(null);
    if (gaps == null) {
      return;
    }
    if (!old.view().streams().isEmpty() && heir.view().streams().isEmpty()) {
      throw Refusal.conflict(
          "Stream %3$s would stay with the original, so %1$s would stop growing. Delete it before you fill %2$s, and start one there at the offsets that it had reached"
              .formatted(old.name(), heir.name(), old.view().streams().getFirst().name()));
    }
    if (old.isFed(heir) && old.view().schema().hasIdentity() && !schema().hasIdentity()) {
      throw Refusal.conflict(
          "Table %2$s is not unique, so it would count the repeats that %1$s leaves out. Create it as a unique table, and fill it with REPLACE. If that is what you want, rename the two instead"
              .formatted(old.name(), heir.name()));
    }
    requireCorrections(state, gaps, false);
  }

  /**
   * With {@code onlyErasures}, those after the last erasure may be lost. An earlier one may have
   * removed the rows that it then erased from the undo history.
   */
  void requireCorrections(State state, CopyGaps gaps, boolean onlyErasures) {
    if (state.jobs.stream()
        .filter(this::isToCorrectTheOld)
        .anyMatch(job -> !onlyErasures || job.spec().mode() == JobSpec.Mode.FINAL)) {
      throw Refusal.conflict(
          "Table %1$s is about to get a correction or an erasure, which %2$s would undo. Once that has ended, make it in %2$s too, or fill %2$s again"
              .formatted(old.name(), heir.name()));
    }
    long lastErasure =
        old.book().descent().corrections().stream()
            .filter(Correction::erases)
            .mapToLong(Correction::commit)
            .max()
            .orElse(-1);
    gaps.requireCorrections(each -> !onlyErasures || each.commit() <= lastErasure);
  }

  /** A job stays with its table. */
  private boolean isToCorrectTheOld(Job job) {
    JobSpec spec = job.spec();
    return !job.finished()
        && spec.table().equals(old.name())
        && spec.changesRows()
        && spec.kind() != JobSpec.Kind.LOAD
        && spec.kind() != JobSpec.Kind.EXPORT;
  }

  /** A query copies columns but not where they are read from, so a copy learns that here. */
  TableSchema schema() {
    return CopyGaps.between(old, heir).isPresent() ? schemaOfACopy() : heir.view().schema();
  }

  TableSchema schemaOfACopy() {
    TableSchema own = heir.view().schema();
    if (heir.isFed(old) || !heir.view().streams().isEmpty()) {
      return own;
    }
    TableSchema original = old.view().schema();
    List<Column> columns = new ArrayList<>(own.columns());
    for (int id : own.liveIds()) {
      Column column = columns.get(id);
      int there = original.indexOf(column.name());
      if (id > 0 && there > 0 && !isDerived(own, column) && goesByItsName(column)) {
        InputField place = InputField.of(original, there);
        boolean required = column.input() != null && column.input().required();
        columns.set(id, column.readFrom(new InputField(place.path(), required, place.field())));
      }
    }
    TableSchema learnt = own.withColumns(columns);
    try {
      FieldPaths.check(Transform.asInput(learnt));
      return learnt;
    } catch (VarveException _) {
      return own; // The check of the input then names a column.
    }
  }

  /** Another expression, or a column less, is what a swap is for. */
  private void requireSameInput(TableSchema was, TableSchema now) {
    TimeSpec.Format before = was.time().format();
    TimeSpec.Format after = now.time().format();
    if (before != after && before != TimeSpec.Format.ISO && after != TimeSpec.Format.ISO) {
      throw misread("its times have another unit");
    }
    if (was.hasFilter() && !now.hasFilter()) {
      throw misread("it has no 'where'");
    }
    for (int id : now.liveIds()) {
      Column column = now.columns().get(id);
      int there = was.indexOf(column.name());
      if (id == 0 || there < 0 || isDerived(now, column)) {
        continue;
      }
      if (isDerived(was, column)) {
        throw misread("its column " + column.name() + " has no 'expr'");
      }
      if (!placeOf(was, there).equals(placeOf(now, id))) {
        throw misread(
            "its column %s is read from %s, and not from %s"
                .formatted(column.name(), placeOf(now, id), placeOf(was, there)));
      }
    }
  }

  private static String placeOf(TableSchema schema, int id) {
    return FieldPaths.of(schema, id).leaves().findFirst().orElseThrow().path();
  }

  private static boolean goesByItsName(Column column) {
    InputField input = Objects.requireNonNullElse(column.input(), InputField.PLAIN);
    return input.path() == null && input.field() == null;
  }

  private static boolean isDerived(TableSchema schema, Column column) {
    return schema.transform() != null && schema.transform().sqlOf(column.name()) != null;
  }

  private Refusal misread(String difference) {
    return Refusal.conflict(
        "Table %2$s would misread what is sent to %1$s, since %3$s. PUT either definition so that they agree, and swap then"
            .formatted(old.name(), heir.name(), difference));
  }
}
