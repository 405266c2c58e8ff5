package io.varve.input;

import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.values.BadValue;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values that a file's folders give to its rows, as in Hive's {@code country=DE/}. */
public record Partitions(Map<String, String> values) {
  public static final Partitions NONE = new Partitions(Map.of());

  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})++");

  /** Lakes are cut by these, so {@code hour=10} is no slip for a column {@code hours}. */
  private static final Set<String> CALENDAR =
      Set.of("year", "quarter", "month", "week", "day", "date", "dt", "hour", "minute");

  /** A value for a column of the table, which is null if {@code text} is. */
  record Value(int column, @Nullable String text) {}

  /** Of a file's path or URI. Where two folders give one name, the inner one counts. */
  public static Partitions in(String path) {
    Map<String, String> values = new LinkedHashMap<>();
    List<String> steps = List.of(path.split("/", -1));
    for (String folder : steps.subList(0, steps.size() - 1)) {
      int sign = folder.indexOf('=');
      if (sign > 0) {
        values.put(folder.substring(0, sign), folder.substring(sign + 1));
      }
    }
    return new Partitions(values);
  }

  /** The same for files of one partition wherever it lies, and empty for a file in none. */
  public String key() {
    return new TreeMap<>(values)
        .entrySet().stream()
            .map(each -> "/" + each.getKey() + "=" + each.getValue())
            .collect(Collectors.joining());
  }

  /** The export mark that the folders give. */
  @Nullable String mark() {
    String mark = values.get(Transform.EXPORT_MARK.name());
    return mark == null ? null : valueOf(mark);
  }

  /**
   * Names are matched as those of a header are, and unknown ones are ignored. So are those of
   * unstored columns, above stored rows.
   */
  List<Value> of(InputLayout layout) {
    if (values.isEmpty()) {
      return List.of();
    }
    List<String> texts = List.copyOf(values.values());
    int[] columns = asHeader(layout).byField();
    return IntStream.range(0, columns.length)
        .filter(i -> columns[i] != ColumnNames.UNKNOWN && !layout.isMark(columns[i]))
        .filter(i -> layout.isStored(columns[i]) || !layout.holdsStoredRows())
        .mapToObj(i -> new Value(columns[i], valueOf(texts.get(i))))
        .toList();
  }

  private HeaderColumns asHeader(InputLayout layout) {
    List<SourceField> fields =
        values.keySet().stream().map(Partitions::unescaped).map(SourceField::value).toList();
    return new HeaderColumns(layout, fields, HeaderColumns.Preference.NAMES);
  }

  /** Refuses rows that lack a column for which a folder may be meant. */
  void requireNoneMisspelled(InputLayout layout, Set<Integer> named) {
    if (values.isEmpty() || !named.contains(0)) {
      return;
    }
    asHeader(layout)
        .nearlyNamed()
        .forEach((column, written) -> {
          if (!named.contains(column) && !CALENDAR.contains(ColumnNames.wordsOf(written))) {
            throw VarveException.badInput(
                "its folder names %s, and its rows have no %s: rename the folder or, if it is another field, give the rows an empty %2$s"
                    .formatted(
                        BadValue.quote(written), BadValue.quote(layout.names().get(column))));
          }
        });
  }

  /** The columns of a table that the folders name. */
  public Set<Integer> columnsOf(TableSchema table) {
    return columnsOf(InputLayout.ofEvents(table));
  }

  /** Whether a folder with this name before its sign has any bearing on a table's rows. */
  public static boolean bearsOn(String name, TableSchema table) {
    var alone = new Partitions(Map.of(name, NULL));
    return name.equals(Transform.EXPORT_MARK.name()) || !alone.columnsOf(table).isEmpty();
  }

  Set<Integer> columnsOf(InputLayout layout) {
    return of(layout).stream().map(Value::column).collect(Collectors.toSet());
  }

  private static @Nullable String valueOf(String text) {
    return NULL.equals(text) ? null : unescaped(text);
  }

  private static String unescaped(String text) {
    return ESCAPES
        .matcher(text)
        .replaceAll(run ->
            Matcher.quoteReplacement(
                Texts.ofUtf8(
                    HexFormat.of().withPrefix("%").parseHex(run.group()), "its folder's name")));
  }
}
