package io.varve.input;

import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.values.BadValue;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Protobuf may give 0 or the empty text for a field that was never set. Taken as a unique table's
 * id, that would make distinct events repeats of each other. It belongs to one thread.
 */
final class UnsentIds {
  /** A {@code unique} column, and the columns whose fields make it. */
  private record Id(String name, boolean isText, BitSet inputs) {}

  private final List<Id> ids;
  private final BitSet unsent = new BitSet();
  private final BitSet choices = new BitSet();

  UnsentIds(TableSchema table) {
    var inputs = new TransformInputs(table);
    ids =
        IntStream.range(1, table.columns().size())
            .filter(column -> table.unique().contains(table.columns().get(column).name()))
            .mapToObj(column ->
                new Id(
                    table.columns().get(column).name(),
                    table.columns().get(column).type() == ColumnType.STRING,
                    inputs.of(column)))
            .toList();
  }

  void startRow() {
    unsent.clear();
    choices.clear();
  }

  void noteUnsent(int column) {
    unsent.set(column);
  }

  /** An enum's or a boolean's zero is as usual as its other values, and none of them is an id. */
  void noteChoice(int column) {
    choices.set(column);
  }

  /** A number may be 0 beside another id, as the first line of an order is. A text may not. */
  void check() {
    if (unsent.isEmpty()) {
      return;
    }
    Id missing = null;
    boolean anySent = false;
    for (Id id : ids) {
      BitSet fields = (BitSet) id.inputs().clone();
      fields.andNot(choices);
      if (fields.isEmpty()) {
        continue;
      }
      fields.andNot(unsent);
      if (!fields.isEmpty()) {
        anySent = true;
      } else if (id.isText()) {
        throw refusal(id);
      } else {
        missing = id;
      }
    }
    if (missing != null && !anySent) {
      throw refusal(missing);
    }
  }

  private static BadValue refusal(Id id) {
    return new BadValue(
            "its Protobuf field is unset, 0 or empty, so it does not tell this event from others. If such ids are meant, make the field optional and set it")
        .inColumn(id.name());
  }
}
