package io.varve.input;

import io.varve.schema.FieldPaths;
import io.varve.values.BadValue;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of a batch of JSON that stand in the place of one which the table reads, and are a
 * slip away from it. Rows are often sparse, so a key is cleared if any row has both.
 *
 * <p>A stream's record must be judged by itself, where {@code user_ip} may well be no slip for
 * {@code user_id}. There a key is suspect only if it differs in just its case and word breaks.
 */
final class MisspelledKeys {
  private static final int MAX_REMEMBERED = 4_000;

  /** An unknown key that is much like a known one. */
  static final class Suspect {
    private final String written;
    private final String meant;
    private boolean cleared;

    private Suspect(String written, String meant) {
      this.written = written;
      this.meant = meant;
    }

    private String complaint() {
      return "it has %s but no %s: correct the key or, if it is another field, give %2$s as null or add a column for %1$s"
          .formatted(BadValue.quote(written), BadValue.quote(meant));
    }

    boolean isCleared() {
      return cleared;
    }
  }

  private record Key(FieldPaths object, String name) {}

  private final @Nullable LongSupplier line;
  private final Map<Key, @Nullable Suspect> judged = new HashMap<>();
  private final Map<String, String> looseNames = new HashMap<>();
  private final SequencedMap<Suspect, Long> firstLinesAlone = new LinkedHashMap<>();

  private final IdentityHashMap<FieldPaths, Object> lastTypes = new IdentityHashMap<>();

  private MisspelledKeys(@Nullable LongSupplier line) {
    this.line = line;
  }

  static MisspelledKeys ofBatch(LongSupplier line) {
    return new MisspelledKeys(line);
  }

  static MisspelledKeys ofRecords() {
    return new MisspelledKeys(null);
  }

  /** Checks the fields of an Avro record or a Protobuf message, unless it has just done so. */
  void checkType(FieldPaths object, Object type, Supplier<List<String>> fields) {
    if (type.equals(lastTypes.get(object))) {
      return;
    }
    List<String> names = fields.get();
    for (String name : names) {
      Suspect suspect = object.member(name) == null ? suspect(object, name) : null;
      if (suspect != null) {
        saw(suspect, names);
      }
    }
    lastTypes.put(object, type);
  }

  /** For a name that is no member of the object. */
  @Nullable Suspect suspect(FieldPaths object, String name) {
    Key key = new Key(object, name);
    if (judged.containsKey(key)) {
      return judged.get(key);
    }
    Suspect found = compare(object, name);
    if (judged.size() < MAX_REMEMBERED) {
      judged.put(key, found);
    }
    return found;
  }

  private @Nullable Suspect compare(FieldPaths object, String name) {
    String written = ColumnNames.loosely(name);
    for (String member : object.members().keySet()) {
      String meant = looseNames.computeIfAbsent(member, ColumnNames::loosely);
      if (written.equals(meant) || (line != null && ColumnNames.isSlip(written, meant))) {
        return new Suspect(name, member);
      }
    }
    return null;
  }

  /** Notes that an object of the current row had a suspect, and these known keys. */
  void saw(Suspect suspect, List<String> known) {
    if (line == null) {
      if (!known.contains(suspect.meant)) {
        throw new BadValue(suspect.complaint());
      }
    } else if (known.contains(suspect.meant)) {
      suspect.cleared = true;
      firstLinesAlone.remove(suspect);
    } else if (!suspect.cleared && firstLinesAlone.size() <= MAX_REMEMBERED) {
      firstLinesAlone.putIfAbsent(suspect, line.getAsLong());
    }
  }

  void requireNone() {
    Map.Entry<Suspect, Long> first = firstLinesAlone.firstEntry();
    if (first != null) {
      throw BatchReader.badLine(first.getValue(), first.getKey().complaint());
    }
  }
}
