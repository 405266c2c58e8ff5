package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Suggests a column for each field of a sample. A person checks the result against a preview, so
 * nothing that is stored rests on it.
 */
public final class SampleFields {
  private static final int MAX_FIELDS = 200;
  private static final int FIRST_LINE_CHARS = 8 << 10;
  private static final List<String> UNITS = List.of("seconds", "millis", "micros", "nanos");
  private static final Pattern WHOLE = Pattern.compile("0|-?[1-9]\\d{0,18}");
  private static final Pattern DECIMAL = Pattern.compile("-?(?:0|[1-9]\\d{0,11})(?:\\.\\d{1,6})?");
  private static final Pattern NUMBER =
      Pattern.compile("-?(?:0|[1-9]\\d*)(?:\\.\\d+)?(?:[eE][+-]?\\d+)?");
  private static final Pattern TIME =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d(?:[T ]\\d\\d:\\d\\d.*)?");

  /** From 2001 to 2100, in seconds. */
  private static final Interval LIKELY = new Interval(1_000_000_000L, 4_100_000_000L);

  /**
   * A field, and its type as a definition spells that.
   *
   * @param timeFormat set if all its values read as times in that format
   */
  public record Field(String name, String type, @Nullable String timeFormat) {}

  private final Map<String, Values> seen = new LinkedHashMap<>();

  private SampleFields() {}

  /**
   * Reads all of a batch, gzipped or not, since a field or a fraction may first come at its end.
   */
  public static List<Field> of(byte[] batch, InputFormat format) {
    var fields = new SampleFields();
    try (var text = new BufferedReader(new InputStreamReader(new BatchStream(batch), UTF_8))) {
      skipBlankStart(text);
      if (format == InputFormat.CSV) {
        fields.readCsv(text);
      } else {
        text.lines().filter(line -> !line.isBlank()).forEach(fields::readLine);
      }
    } catch (IOException | UncheckedIOException failure) {
      throw VarveException.badInput("The sample cannot be read: " + failure.getMessage());
    }
    if (fields.seen.isEmpty()) {
      throw VarveException.badInput("The sample has no fields");
    }
    return fields.seen.values().stream().map(Values::field).toList();
  }

  private static void skipBlankStart(BufferedReader text) throws IOException {
    int next;
    do {
      text.mark(1);
      next = text.read();
    } while (next == '\uFEFF' || Character.isWhitespace(next));
    text.reset();
  }

  private Values valuesOf(String name) {
    Values values = seen.computeIfAbsent(name, Values::new);
    if (seen.size() > MAX_FIELDS) {
      throw VarveException.badInput("A sample may have up to " + MAX_FIELDS + " fields");
    }
    return values;
  }

  private void readLine(String line) {
    if (!readObject(line)) {
      throw VarveException.badInput(
          "Each line must be one JSON object, and " + BadValue.quote(line) + " is none");
    }
  }

  /** It goes by tokens, since a number's type depends on how it is spelled. */
  private boolean readObject(String line) {
    try (JsonParser json = Mappers.JSON.createParser(line)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        return false;
      }
      while (json.nextToken() == JsonToken.PROPERTY_NAME) {
        valuesOf(json.currentName()).addNext(json);
      }
      return json.nextToken() == null;
    } catch (JacksonException _) {
      return false;
    }
  }

  /** The separator is the one that gives the first line the most cells. */
  private void readCsv(BufferedReader text) throws IOException {
    text.mark(FIRST_LINE_CHARS);
    var start = CharBuffer.allocate(FIRST_LINE_CHARS);
    var _ = text.read(start);
    text.reset();
    String first = start.flip().toString().lines().findFirst().orElse("");
    char separator =
        Collections.max(
            CsvHeader.SEPARATORS,
            Comparator.comparingLong(each -> first.chars().filter(c -> c == each).count()));
    List<String> names = List.of();
    try {
      for (CsvRecord row : CsvHeader.dialect(separator).ofCsvRecord(text)) {
        if (names.isEmpty()) {
          names = row.getFields().stream().map(String::strip).toList();
          names.stream().filter(name -> !name.isEmpty()).forEach(this::valuesOf);
          continue;
        }
        for (int cell = 0; cell < Math.min(names.size(), row.getFieldCount()); cell++) {
          String value = row.getField(cell).strip();
          Values column = seen.get(names.get(cell));
          if (column != null && !value.isEmpty() && !value.equals("\\N")) {
            column.add(value);
          }
        }
      }
    } catch (CsvParseException _) {
      // The preview or the load names the line.
    }
  }

  /** What holds for all of a field's values so far. */
  private static final class Values {
    private final String name;
    private final List<String> units = new ArrayList<>(UNITS);
    private boolean any;
    private boolean nested;
    private boolean quoted;
    private boolean fractions;
    private boolean times = true;
    private boolean longs = true;
    private boolean decimals = true;
    private boolean numbers = true;
    private boolean flags = true;

    Values(String name) {
      this.name = name;
    }

    void addNext(JsonParser json) {
      JsonToken value = json.nextToken();
      nested |= value.isStructStart();
      quoted |= value == JsonToken.VALUE_STRING;
      if (!nested && value != JsonToken.VALUE_NULL) {
        add(json.getString());
      }
      json.skipChildren();
    }

    void add(String text) {
      any = true;
      times = times && TIME.matcher(text).matches();
      longs =
          longs && WHOLE.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE;
      decimals = decimals && DECIMAL.matcher(text).matches();
      numbers = numbers && (longs || NUMBER.matcher(text).matches());
      fractions = fractions || (numbers && !longs && StringUtils.containsAny(text, ".eE"));
      flags = flags && (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
      if (longs) {
        units.removeIf(unit ->
            !LIKELY.contains(Long.parseLong(text) / Math.powExact(1_000L, UNITS.indexOf(unit))));
      }
    }

    Field field() {
      if (nested) {
        return new Field(name, "json", null);
      }
      if (any && times) {
        return new Field(name, "timestamp", "iso");
      }
      // JSON's quotes say that a value is text, whatever it spells.
      if (!any || quoted) {
        return new Field(name, "string", null);
      }
      if (longs) {
        return new Field(name, "long", units.isEmpty() ? null : units.getFirst());
      }
      String other = numbers && fractions ? "double" : flags ? "boolean" : "string";
      return new Field(name, decimals ? "decimal(18,6)" : other, null);
    }
  }
}
