package io.varve.input;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import io.varve.input.HeaderColumns.Preference;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a Parquet file says about its fields, and about where its rows come from. */
final class ParquetFields {
  private static final String MARK = Transform.EXPORT_MARK.name();

  private final ByteSource file;
  private final FileMetaData footer;
  private final FileSchema schema;
  private final List<String> names;
  private final LongConsumer onHold;

  /** {@code onHold} hears of the bytes that reading the first export mark takes. */
  ParquetFields(ByteSource file, FileMetaData footer, LongConsumer onHold) {
    this.onHold = onHold;
    this.file = file;
    this.footer = footer;
    schema = FileSchema.fromSchemaElements(footer.schema());
    names = schema.getRootNode().children().stream().map(SchemaNode::name).toList();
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
    String mark = request.mark() != null ? request.mark() : footer.keyValueMetadata().get(MARK);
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

  private boolean isByVarve() {
    return String.valueOf(footer.createdBy()).startsWith(RowFile.EXPORTED_BY);
  }

  private @Nullable String firstMark(TableSchema table) throws IOException {
    RowGroup first =
        footer.rowGroups().stream().filter(group -> group.numRows() > 0).findFirst().orElse(null);
    if (first == null || !names.contains(MARK)) {
      return null;
    }
    ColumnSchema leaf =
        leavesOf(schema.getRootNode().children().get(names.indexOf(MARK))).getFirst();
    ParquetLayout.check(file, first, leaf);
    ColumnChunk chunk = first.columns().get(leaf.columnIndex());
    var bytes =
        new RangeStream(
            file, chunk.chunkStartOffset(), ParquetSlicer.endOf(chunk), file.blockBytes());
    var pages = new ParquetPages(leaf, chunk.metaData(), new BufferedInputStream(bytes), onHold);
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
  SortedMap<Integer, SchemaNode> columns(InputLayout layout, Set<Integer> given) {
    Preference preference = layout.holdsStoredRows() ? Preference.NAMES : Preference.PATHS;
    SortedMap<Integer, SchemaNode> nodes = new TreeMap<>();
    new HeaderColumns(layout, fields(), preference)
        .requireClear(given)
        .found()
        .forEach((column, at) -> {
          SchemaNode node = schema.getRootNode();
          for (int index : at) {
            node = ((SchemaNode.GroupNode) node).children().get(index);
          }
          nodes.put(column, node);
        });
    return nodes;
  }

  List<ColumnSchema> leavesOf(SchemaNode node) {
    return ParquetNest.leavesOf(node).mapToObj(schema::getColumn).toList();
  }

  private List<SourceField> fields() {
    return membersOf(schema.getRootNode());
  }

  private List<SourceField> membersOf(SchemaNode.GroupNode group) {
    return group.children().stream().map(this::fieldOf).toList();
  }

  private SourceField fieldOf(SchemaNode node) {
    if (node.maxRepetitionLevel() > 0
        || (node instanceof SchemaNode.GroupNode group
            && (group.isList() || ParquetNest.isMap(group)))) {
      return new SourceField(node.name(), SourceField.Shape.LIST_OR_MAP, List::of);
    }
    return switch (node) {
      case SchemaNode.GroupNode group when !group.isVariant() ->
          SourceField.struct(node.name(), () -> membersOf(group));
      case SchemaNode.PrimitiveNode leaf when holdsOnlyNulls(leaf) ->
          SourceField.struct(node.name(), List::of);
      default -> SourceField.value(node.name());
    };
  }

  /** Writers that infer types give any type to a struct that is null throughout. */
  private boolean holdsOnlyNulls(SchemaNode.PrimitiveNode leaf) {
    return leaf.logicalType() instanceof LogicalType.NullType
        || footer.rowGroups().stream()
            .map(group -> group.columns().get(leaf.columnIndex()).metaData())
            .allMatch(chunk ->
                chunk.statistics() != null
                    && Objects.equals(chunk.statistics().nullCount(), chunk.numValues()));
  }
}
