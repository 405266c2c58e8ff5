package io.varve.input;

import io.varve.input.HeaderColumns.Preference;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** What a Parquet file says about its fields, and about where its rows come from. */
final class ParquetFields {
  private static final String MARK = Transform.EXPORT_MARK.name();

  private final ByteSource file;
  private final FileMetaData footer;
  private final ParquetNode root;
  private final List<String> names;
  private final LongConsumer onHold;

  /** {@code onHold} hears of the bytes that reading the first export mark takes. */
  ParquetFields(ByteSource file, FileMetaData footer, LongConsumer onHold) {
    this.onHold = onHold;
    this.file = file;
    this.footer = footer;
    ParquetNode tree = ParquetNode.rootOf(footer.getSchema());
    root = tree.declaring(ParquetAvroSchema.typesOf(tree, valueIn(footer, ParquetAvroSchema.KEY)));
    names = root.children().stream().map(ParquetNode::name).toList();
  }

  /**
   * A file may show that it comes from some table, and not name it: 0.4.0 wrote no name, and other
   * programs drop the footer's. Its manifest or its columns then name the table if they can.
   */
  InputLayout layOut(InputLayout.Request request) throws IOException {
    TableSchema table = request.table();
    boolean ofATable =
        isByVarve()
            || (names.contains(Column.TIME.name())
                && !table.time().field().equals(Column.TIME.name()));
    String mark = request.mark() != null ? request.mark() : valueIn(footer, MARK);
    if (mark == null && isByVarve() && table.transform() != null) {
      mark = UnmarkedExports.markOf(file, request).orElse(null);
    }
    if (mark == null && ofATable && hasTheColumnsOf(table)) {
      mark = Boolean.toString(true);
    }
    return new InputLayout.Request(
            table,
            ofATable ? request.provenance().telling(null) : request.provenance(),
            mark,
            request.mayComeBack() || ofATable)
        .layOut(firstMark(table));
  }

  /**
   * The file must lack a field that events need, if they need any. An export of release 0.4.0 may
   * also lack stored columns. Another program's file must have exactly those.
   */
  private boolean hasTheColumnsOf(TableSchema table) {
    List<String> stored = table.liveColumns().stream().map(Column::name).toList();
    if (Stream.of(stored, IntStream.of(table.liveIds()).mapToObj(table.fieldNames()::get).toList())
        .noneMatch(all -> all.containsAll(names) && (isByVarve() || names.containsAll(all)))) {
      return false;
    }
    if (isByVarve() && table.transform() == null) {
      return true;
    }
    Set<Integer> asEvents =
        new HeaderColumns(InputLayout.ofEvents(table), fields(), Preference.NAMES).found().keySet();
    return !new TransformInputs(table).ofAll().stream().allMatch(asEvents::contains);
  }

  private static @Nullable String valueIn(FileMetaData footer, String key) {
    return Stream.ofNullable(footer.getKey_value_metadata())
        .flatMap(List::stream)
        .filter(entry -> entry.getKey().equals(key))
        .findFirst()
        .map(KeyValue::getValue)
        .orElse(null);
  }

  private boolean isByVarve() {
    return String.valueOf(footer.getCreated_by()).startsWith(RowFile.EXPORTED_BY);
  }

  private @Nullable String firstMark(TableSchema table) throws IOException {
    RowGroup first =
        footer.getRow_groups().stream()
            .filter(group -> group.getNum_rows() > 0)
            .findFirst()
            .orElse(null);
    if (first == null || !names.contains(MARK)) {
      return null;
    }
    ParquetNode leaf = root.children().get(names.indexOf(MARK)).leaves().findFirst().orElseThrow();
    ColumnMetaData chunk = ParquetLayout.chunkOf(file, first, leaf);
    var bytes =
        new RangeStream(
            file, ParquetLayout.startOf(chunk), ParquetLayout.endOf(chunk), file.blockBytes());
    var pages = new ParquetPages(leaf, chunk, new BufferedInputStream(bytes), onHold);
    List<Column> columns = List.of(Column.TIME, Transform.EXPORT_MARK);
    var row =
        new RowAssembler(
            new TableSchema(
                table.time(), columns, table.segmentGranularity(), List.of(), List.of(), null),
            TimeWindow.ANY);
    ParquetValues.of(1, leaf, pages).put(0, 1, row, new IdentityHashMap<>());
    return row.builder().isPut(1) ? row.builder().stringPut(1) : null;
  }

  /** The file's node for each column that it has. It need not have the {@code given} ones. */
  SortedMap<Integer, ParquetNode> columns(InputLayout layout, Set<Integer> given) {
    Preference preference = layout.holdsStoredRows() ? Preference.NAMES : Preference.PATHS;
    SortedMap<Integer, ParquetNode> nodes = new TreeMap<>();
    new HeaderColumns(layout, fields(), preference)
        .requireClear(given)
        .found()
        .forEach((column, at) -> {
          ParquetNode node = root;
          for (int index : at) {
            node = node.children().get(index);
          }
          nodes.put(column, node);
        });
    return nodes;
  }

  private List<SourceField> fields() {
    return membersOf(root);
  }

  private List<SourceField> membersOf(ParquetNode group) {
    return group.children().stream().map(this::fieldOf).toList();
  }

  private SourceField fieldOf(ParquetNode node) {
    if (node.repetition() > 0 || node.isList() || node.isMap()) {
      return new SourceField(node.name(), SourceField.Shape.LIST_OR_MAP, List::of);
    }
    return (node.isLeaf() ? holdsOnlyNulls(node) : !node.is(LogicalType._Fields.VARIANT))
        ? SourceField.struct(node.name(), () -> membersOf(node))
        : SourceField.value(node.name());
  }

  /** Writers that infer types give any type to a struct that is null throughout. */
  private boolean holdsOnlyNulls(ParquetNode leaf) {
    return leaf.is(LogicalType._Fields.UNKNOWN)
        || footer.getRow_groups().stream()
            .map(group -> group.getColumns().get(leaf.firstLeaf()).getMeta_data())
            .allMatch(chunk ->
                chunk.isSetStatistics()
                    && chunk.getStatistics().isSetNull_count()
                    && chunk.getStatistics().getNull_count() == chunk.getNum_values());
  }
}
