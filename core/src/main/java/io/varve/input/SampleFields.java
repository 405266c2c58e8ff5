package io.varve.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Suggests a column for each field of a sample. A person checks the result against a preview, so
 * nothing that is stored rests on it.
 */
public final class SampleFields {
  private static final int MAX_FIELDS = 200;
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

  private SampleFields() {}

  public static List<Field> of(String sample, InputFormat format) {
    String text = sample.startsWith("\uFEFF") ? sample.substring(1) : sample;
    Map<String, List<JsonNode>> values = format == InputFormat.CSV ? ofCsv(text) : ofLines(text);
    if (values.isEmpty() || values.size() > MAX_FIELDS) {
      throw VarveException.badInput(
          "A sample needs 1 to %d fields, and this has %d".formatted(MAX_FIELDS, values.size()));
    }
    return values.entrySet().stream()
        .map(each -> field(each.getKey(), each.getValue(), format))
        .toList();
  }

  private static Map<String, List<JsonNode>> ofLines(String text) {
    Map<String, List<JsonNode>> values = new LinkedHashMap<>();
    for (String line : text.lines().filter(each -> !each.isBlank()).toList()) {
      if (!(parsed(line) instanceof ObjectNode record)) {
        throw VarveException.badInput(
            "Each line must be one JSON object, and " + BadValue.quote(line) + " is none");
      }
      record.forEachEntry(
          (name, value) -> values.computeIfAbsent(name, _ -> new ArrayList<>()).add(value));
    }
    return values;
  }

  private static @Nullable JsonNode parsed(String line) {
    try {
      return Mappers.JSON.readTree(line);
    } catch (JacksonException _) {
      return null;
    }
  }

  /** The separator is the one that gives the first line the most cells. */
  private static Map<String, List<JsonNode>> ofCsv(String text) {
    String first = text.strip().lines().findFirst().orElse("");
    char separator =
        Collections.max(
            CsvHeader.SEPARATORS,
            Comparator.comparingLong(each -> first.chars().filter(c -> c == each).count()));
    Map<String, List<JsonNode>> values = new LinkedHashMap<>();
    List<String> names = List.of();
    try {
      for (CsvRecord row : CsvHeader.dialect(separator).ofCsvRecord(text.strip())) {
        if (names.isEmpty()) {
          names = row.getFields().stream().map(String::strip).toList();
          names.stream()
              .filter(name -> !name.isEmpty())
              .forEach(name -> values.put(name, new ArrayList<>()));
          continue;
        }
        for (int cell = 0; cell < Math.min(names.size(), row.getFieldCount()); cell++) {
          String value = row.getField(cell).strip();
          List<JsonNode> column = values.get(names.get(cell));
          if (column != null && !value.isEmpty() && !value.equals("\\N")) {
            column.add(StringNode.valueOf(value));
          }
        }
      }
    } catch (CsvParseException _) {
      // The preview names the line.
    }
    return values;
  }

  private static Field field(String name, List<JsonNode> all, InputFormat format) {
    List<JsonNode> given = all.stream().filter(value -> !value.isNull()).toList();
    if (given.stream().anyMatch(JsonNode::isContainer)) {
      return new Field(name, "json", null);
    }
    List<String> texts = given.stream().map(JsonNode::asString).toList();
    Predicate<Pattern> allMatch =
        pattern -> !texts.isEmpty() && texts.stream().allMatch(pattern.asMatchPredicate());
    if (allMatch.test(TIME)) {
      return new Field(name, "timestamp", "iso");
    }
    // JSON's quotes say that a value is text, whatever it spells.
    if (texts.isEmpty()
        || (format != InputFormat.CSV && given.stream().anyMatch(JsonNode::isString))) {
      return new Field(name, "string", null);
    }
    if (allMatch.test(WHOLE)
        && texts.stream().allMatch(text -> new BigInteger(text).bitLength() < Long.SIZE)) {
      return new Field(name, "long", unitOf(texts.stream().map(Long::valueOf).toList()));
    }
    if (allMatch.test(DECIMAL)) {
      return new Field(name, "decimal(18,6)", null);
    }
    boolean real =
        allMatch.test(NUMBER) && texts.stream().anyMatch(text -> !text.matches("-?\\d+"));
    boolean flag = texts.stream().allMatch(text -> text.matches("(?i)true|false"));
    return new Field(name, real ? "double" : flag ? "boolean" : "string", null);
  }

  private static @Nullable String unitOf(List<Long> numbers) {
    List<String> units = List.of("seconds", "millis", "micros", "nanos");
    for (int unit = 0; unit < units.size(); unit++) {
      long perSecond = Math.powExact(1_000L, unit);
      if (numbers.stream().allMatch(number -> LIKELY.contains(number / perSecond))) {
        return units.get(unit);
      }
    }
    return null;
  }
}
