package io.varve.input;

import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.values.BadValue;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a whole file or request holds events, or rows that come back from the table. The
 * request's word counts first, and then the export mark. Nothing else makes rows stored ones.
 *
 * @param table the name of the table that takes the rows
 * @param said what the request says of them
 * @param onDoubtfulDrop hears of a row that the filter drops though it may come from the table, for
 *     a caller that can look whether the table has such rows. Without it, that row is refused.
 */
public record Provenance(String table, @Nullable RowKind said, @Nullable Runnable onDoubtfulDrop) {
  /** For rows whose table no mark names. */
  public static final Provenance UNSAID = new Provenance("", null);

  private static final String OF_TABLE = "table:";

  /** Of a table with a transform, which its rows have been through. */
  private static final String OF_TRANSFORMED = "transformed:";

  /** The decision. All but {@link #STORED} are read as events, and differ in what they refuse. */
  enum Verdict {
    STORED,
    EVENTS,
    /** An append that says nothing. A row is doubted if it has a derived value but no input. */
    PRESUMED_EVENTS,
    /** Either is likely. A row is doubted unless it has a field that only events have. */
    UNKNOWN
  }

  public Provenance(String table, @Nullable RowKind said) {
    this(table, said, null);
  }

  public Provenance telling(@Nullable Runnable listener) {
    return new Provenance(table, said, listener);
  }

  /** The mark of a table's exports. */
  public static String markOf(String table, TableSchema schema) {
    return (schema.transform() == null ? OF_TABLE : OF_TRANSFORMED)
        + table
        + ExportedNames.endingOf(schema);
  }

  /** The mark of a query's export. That of several tables is blank, and says nothing. */
  public static String markOf(List<String> tables) {
    return tables.size() == 1 ? OF_TABLE + tables.getFirst() : "";
  }

  /** For a table of which only the name is known, and which may have had a transform. */
  static String cautiousMarkOf(String table) {
    return OF_TRANSFORMED + table;
  }

  /** Makes a query's mark tell whether its table has a transform. */
  public static String completed(String mark, Function<String, TableSchema> schemas) {
    String table = mark.substring(mark.indexOf(':') + 1);
    return mark.isEmpty() ? mark : markOf(table, schemas.apply(table));
  }

  /** {@code mayComeBack} tells whether input of this kind often comes from the table. */
  Verdict decide(@Nullable String mark, boolean mayComeBack) {
    if (said != null) {
      return said == RowKind.STORED ? Verdict.STORED : Verdict.EVENTS;
    }
    if (mark != null && !mark.isBlank()) {
      Verdict otherwise = leavesInDoubt(mark) ? Verdict.UNKNOWN : Verdict.EVENTS;
      return meansStored(mark) ? Verdict.STORED : otherwise;
    }
    return mayComeBack ? Verdict.UNKNOWN : Verdict.PRESUMED_EVENTS;
  }

  /** Release 0.4.0 wrote true, and so may a user. */
  boolean meansStored(@Nullable String mark) {
    if (mark == null) {
      return false;
    }
    if (namesATable(mark)) {
      String bare = ExportedNames.removeFrom(ExportedPaths.removeFrom(mark));
      return bare.length() == bare.indexOf(':') + 1 + table.length() && bare.endsWith(table);
    }
    return switch (mark.strip().toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0", "" -> false;
      default ->
          throw BadValue.about(mark, "is not true, false or " + OF_TABLE + "NAME")
              .inColumn(Transform.EXPORT_MARK.name());
    };
  }

  static boolean namesATable(@Nullable String mark) {
    return mark != null && (mark.startsWith(OF_TABLE) || mark.startsWith(OF_TRANSFORMED));
  }

  /** Another table's transform may be the same as this one's, and must then not apply twice. */
  boolean leavesInDoubt(@Nullable String mark) {
    return said == null && mark != null && mark.startsWith(OF_TRANSFORMED);
  }

  /** Ends a complaint about rows that could be meant either way. */
  static String askingWhich(String doubt) {
    return doubt
        + ". Say what the rows are, with the request's 'rows' or the command's --rows: events, to which the table's paths, 'expr' and 'where' apply, or stored, which are kept as they are";
  }
}
