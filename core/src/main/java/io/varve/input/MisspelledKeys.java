package io.varve.input;

import io.varve.input.NearNames.Likeness;
import io.varve.input.NearNames.Miss;
import io.varve.input.NearNames.Step;
import io.varve.input.NearNames.Stray;
import io.varve.input.NearNames.Target;
import io.varve.schema.FieldPaths;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses records that lack a key which the table reads, and have a {@link NearNames near} one.
 *
 * <p>Rows are often sparse, so in a batch a key is cleared if any row has both. A stream's record
 * must be judged by itself, where {@code user_ip} may well be no slip for {@code user_id}. There
 * only {@link Likeness#SAME_WORDS} rejects it. Other near keys go to a {@link NearKeyTally}, so
 * that the stream can stop and say so.
 */
final class MisspelledKeys {
  /** The keys of one object of a record. */
  final class Keys {
    private final FieldPaths object;
    private final Set<String> known = new HashSet<>();
    private final Set<Miss> misses = new LinkedHashSet<>();
    private @Nullable Object type;
    private long seenIn;

    private Keys(FieldPaths object) {
      this.object = object;
    }

    /** Whether the members of a field that no column reads may stand for a column. */
    boolean wantsMembersOf(String name) {
      return !names.judge(object, name).begun().isEmpty();
    }

    void add(SourceField field) {
      if (object.member(field.name()) != null) {
        known.add(field.name());
      } else if (misses.size() < NearNames.MAX_REMEMBERED) {
        misses.addAll(names.missesOf(object, field));
      }
    }

    /** For a member of such a field, with dots between its keys. */
    void addNested(String path) {
      if (misses.size() < NearNames.MAX_REMEMBERED) {
        names.judge(object, path).misses().stream()
            .filter(miss -> miss.likeness() == Likeness.SAME_WORDS)
            .forEach(misses::add);
      }
    }

    private void clear() {
      type = null;
      known.clear();
      misses.clear();
    }
  }

  private final InputLayout layout;
  private final NearNames names;
  private final @Nullable LongSupplier line;
  private final Map<FieldPaths, Keys> objects = new HashMap<>();
  private final List<Keys> entered = new ArrayList<>();
  private final Set<Miss> cleared = new HashSet<>();
  private final SequencedMap<Miss, Long> firstLinesAlone = new LinkedHashMap<>();
  private long record = 1;

  /** The near keys that this record of a stream has alone. */
  private final List<Miss> alone = new ArrayList<>();

  private final NearKeyTally tally;
  private @Nullable BitSet filterInputs;

  private MisspelledKeys(InputLayout layout, @Nullable LongSupplier line, NearKeyTally tally) {
    this.tally = tally;
    this.layout = layout;
    this.line = line;
    names = new NearNames(layout);
  }

  static MisspelledKeys ofBatch(InputLayout layout, LongSupplier line) {
    return new MisspelledKeys(layout, line, new NearKeyTally());
  }

  static MisspelledKeys ofRecords(InputLayout layout) {
    return ofRecords(layout, new NearKeyTally());
  }

  static MisspelledKeys ofRecords(InputLayout layout, NearKeyTally tally) {
    return new MisspelledKeys(layout, null, tally);
  }

  void startRecord() {
    record++;
    entered.clear();
    alone.clear();
  }

  /** For an object or a map, whose keys the caller then adds. */
  Keys enter(FieldPaths object) {
    Keys keys = keysOf(object);
    if (visit(keys)) {
      keys.clear();
    }
    return keys;
  }

  /** For an Avro record or a Protobuf message, whose keys are those of its type. */
  void enter(FieldPaths object, Object type, Supplier<List<SourceField>> fields) {
    Keys keys = keysOf(object);
    var _ = visit(keys);
    if (!type.equals(keys.type)) {
      keys.clear();
      fields.get().forEach(keys::add);
      keys.type = type;
    }
  }

  private Keys keysOf(FieldPaths object) {
    Keys keys = objects.get(object);
    if (keys == null) {
      keys = new Keys(object);
      objects.put(object, keys);
    }
    return keys;
  }

  /** Says whether this is the record's first visit. */
  private boolean visit(Keys keys) {
    boolean first = keys.seenIn != record;
    if (first) {
      keys.seenIn = record;
      entered.add(keys);
    }
    return first;
  }

  /** Null for a key that can stand for nothing. */
  @Nullable Stray strayOf(FieldPaths object, String name) {
    Stray stray = names.judge(object, name);
    return stray.isHarmless() ? null : stray;
  }

  /** Whether a row that has this key needs no {@link #endRecord}, as its columns alone show. */
  boolean passesAtAGlance(Stray stray, RowAssembler row) {
    for (Target target : stray.begun()) {
      if (!row.namesAny(target.columns)) {
        return false;
      }
    }
    for (Miss miss : stray.misses()) {
      if (rejects(miss) ? !row.namesAny(miss.meant().columns) : isWatched(miss)) {
        return false;
      }
    }
    return true;
  }

  /** Judges the objects that were entered. It may throw {@link BadValue}. */
  void endRecord(RowAssembler row) {
    for (Keys keys : entered) {
      for (Miss miss : keys.misses) {
        if (!lacks(miss.meant(), row)) {
          clear(miss);
        } else if (rejects(miss)) {
          throw new BadValue(complaint(miss));
        } else if (line == null && isWatched(miss)) {
          alone.add(miss);
        } else if (line != null
            && isWatched(miss)
            && firstLinesAlone.size() < NearNames.MAX_REMEMBERED) {
          firstLinesAlone.putIfAbsent(miss, line.getAsLong());
        }
      }
    }
  }

  private boolean rejects(Miss miss) {
    return line == null && miss.likeness() == Likeness.SAME_WORDS;
  }

  private boolean isWatched(Miss miss) {
    boolean waived =
        miss.likeness() == Likeness.COLUMNS_NAME && layout.provenance().said() == RowKind.EVENTS;
    return (line == null || !waived) && !cleared.contains(miss);
  }

  private void clear(Miss miss) {
    firstLinesAlone.remove(miss);
    if (cleared.size() < NearNames.MAX_REMEMBERED && cleared.add(miss)) {
      tally.clear(miss);
    }
  }

  /** An object that is given as null stands for all that it would hold. */
  private boolean lacks(Target target, RowAssembler row) {
    if (row.namesAny(target.columns)) {
      return false;
    }
    for (Step step : target.steps) {
      Keys keys = objects.get(step.object());
      if (keys == null || keys.seenIn != record) {
        return false;
      }
      if (!keys.known.contains(step.key())) {
        return true;
      }
    }
    return false;
  }

  private static String complaint(Miss miss) {
    String has =
        "it has %s but no %s"
            .formatted(BadValue.quote(miss.written()), BadValue.quote(miss.meant().shown()));
    return miss.likeness() == Likeness.COLUMNS_NAME
        ? Provenance.askingWhich(has + ", which is the path of that column")
        : "%s: correct the key or, if it is another field, give %s as null or add a column for %s"
            .formatted(has, BadValue.quote(miss.meant().shown()), BadValue.quote(miss.written()));
  }

  /**
   * Notes that a stream's record was not rejected. One that was dropped matters if a slip may be
   * why.
   */
  void takeRecord(long id, boolean dropped) {
    for (int i = 0; i < alone.size(); i++) {
      tally.add(alone.get(i), id, !dropped || feedsFilter(alone.get(i).meant()));
    }
  }

  private boolean feedsFilter(Target target) {
    if (filterInputs == null) {
      filterInputs = new TransformInputs(layout.table()).ofWhere();
    }
    return Arrays.stream(target.columns).anyMatch(filterInputs::get);
  }

  /** At the end of a batch. */
  void requireNone() {
    Map.Entry<Miss, Long> first = firstLinesAlone.firstEntry();
    if (first != null) {
      throw BatchReader.badLine(first.getValue(), complaint(first.getKey()));
    }
  }
}
