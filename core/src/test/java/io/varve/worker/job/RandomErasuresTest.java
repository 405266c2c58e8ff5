package io.varve.worker.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.timeline.JobSpec.Kind;
import io.varve.timeline.JobSpec.Mode;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes erasures with corrections, their undo and changes of the definition. It knows which events
 * are erased and which are new, and a table may err in neither direction. It may refuse only an
 * event that has the time and the key of an erased one.
 */
final class RandomErasuresTest extends OnATableWithErasures {
  private static final List<String> FIELDS =
      List.of("ts", "key", "text", "real", "amount", "wide", "other", "later");

  private final List<Map<String, Long>> stored = new ArrayList<>();
  private final List<Map<String, Long>> erased = new ArrayList<>();
  private final List<Map<String, Long>> deleted = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();

  /** No event has had it, and no correction sets it. */
  private long freshValue = 100;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("erasures.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noNewEventIsDroppedAndNoErasedOneIsStored(int seed) {
    Random random = new Random(seed);
    IntStream.range(0, 6).forEach(_ -> sendNew(anyEvent(random)));
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(12)) {
        case 0 -> eraseAKey(random);
        case 1 -> correctAColumn(random);
        case 2 -> redefine(random);
        case 3 -> deleteATime(random);
        case 4 -> sendNew(anyEvent(random));
        case 5, 6, 7, 8 -> sendALookAlike(random);
        default -> resend(random);
      }
    }

    assertThat(errors).as("after %s", steps).isEmpty();
  }

  /** Few times and keys, as where events are dated by the day. */
  private Map<String, Long> anyEvent(Random random) {
    Map<String, Long> event = new TreeMap<>();
    FIELDS.forEach(field -> event.put(field, random.nextLong(2)));
    event.putAll(
        Map.of("ts", 1 + random.nextLong(3), "key", random.nextLong(3), "text", freshValue++));
    return event;
  }

  /** It differs from an erased event in one field that the table reads today. */
  private void sendALookAlike(Random random) {
    if (!erased.isEmpty()) {
      Map<String, Long> event = new TreeMap<>(oneOf(erased, random));
      List<String> read =
          schema().liveColumns().stream().map(Column::field).filter(FIELDS::contains).toList();
      event.put(oneOf(read, random), freshValue++);
      sendNew(event);
    }
  }

  private void sendNew(Map<String, Long> event) {
    long before = rows();
    boolean taken = send(event);
    if (taken && rows() > before) {
      stored.add(event);
    } else if (taken) {
      errors.add("dropped the new " + event);
    } else if (erased.stream().noneMatch(each -> placeOf(each).equals(placeOf(event)))) {
      errors.add("refused the unrelated " + event);
    }
  }

  private static List<Long> placeOf(Map<String, Long> event) {
    return List.of(event.get("ts"), event.get("key"));
  }

  private void resend(Random random) {
    if (!erased.isEmpty()) {
      Map<String, Long> event = oneOf(erased, random);
      long before = rows();
      if (send(event) && rows() > before) {
        errors.add("stored the erased " + event);
      }
    }
  }

  private boolean send(Map<String, Long> event) {
    String values =
        FIELDS.stream().map(field -> event.get(field).toString()).collect(Collectors.joining(","));
    String error = read(Kind.LOAD, String.join(",", FIELDS) + "\n" + values + "\n").error();
    assertThat(error)
        .as("after %s", steps)
        .satisfiesAnyOf(
            it -> assertThat(it).isNull(), it -> assertThat(it).contains("may be an erased row"));
    return error == null;
  }

  private void eraseAKey(Random random) {
    long key = random.nextInt(3);
    steps.add("erase " + key);
    erase(Kind.DELETE, "DELETE FROM t WHERE key = " + key);
    stored.stream().filter(event -> event.get("key") == key).forEach(erased::add);
    stored.removeAll(erased);
    stored.removeAll(deleted);
  }

  /** Its events count as stored until the next erasure ends the undo history. */
  private void deleteATime(Random random) {
    String sql =
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) %% 4 = %d".formatted(random.nextInt(4));
    steps.add(sql);
    correct(sql, Mode.COMMIT);
    deleted.addAll(
        stored.stream().filter(event -> sql.endsWith(" " + event.get("ts") % 4)).toList());
  }

  private void correctAColumn(Random random) {
    String change =
        schema().indexOf("wide") >= 0 && random.nextBoolean() ? "wide = -1" : "text = ''";
    String sql = "UPDATE t SET %s WHERE key = %d".formatted(change, random.nextInt(3));
    steps.add(sql);
    correct(sql, Mode.COMMIT);
    if (random.nextInt(3) == 0) {
      long commit = rig.timeline().jobs().getLast().commit();
      steps.add(
          "undo: " + rig.apply(new Command.Undo(++requests, Rig.TABLE, commit, "test", true)));
    }
  }

  /** The table may refuse a change that its tombstones could not follow. */
  private void redefine(Random random) {
    int amount = Math.max(schema().indexOf("amount"), schema().indexOf("sum"));
    switch (random.nextInt(4)) {
      case 0 -> {
        if (schema().indexOf("later") < 0) {
          steps.add("add");
          addColumn("later");
        }
      }
      case 1 -> steps.add("drop: " + drop("real"));
      case 2 -> {
        List<ColumnChange> changes = List.of(new ColumnChange.Rename("amount", "sum"));
        steps.add(
            "rename: "
                + rig.apply(
                    new Command.AlterColumns(++requests, Rig.TABLE, changes, null, null, 0)));
      }
      default -> {
        List<Column> columns = new ArrayList<>(schema().columns());
        Column column = columns.get(amount);
        String field = column.field().equals("other") ? "amount" : "other";
        Collections.replaceAll(
            columns, column, column.readFrom(new InputField(null, false, field)));
        steps.add(
            field
                + ": "
                + rig.apply(
                    new Command.PutTable(++requests, Rig.TABLE, schema().withColumns(columns))));
      }
    }
  }

  private TableSchema schema() {
    return rig.timeline().requireTable(Rig.TABLE).schema();
  }

  private long rows() {
    return rig.entries().stream().mapToLong(entry -> entry.stored().summary().rows()).sum();
  }

  private static <T> T oneOf(List<T> all, Random random) {
    return all.get(random.nextInt(all.size()));
  }
}
