package io.varve.input;

import dev.hardwood.metadata.ConvertedType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts a list's, a map's or a struct's values together from its leaves, in one row group. */
final class ParquetNest {
  private static final int PAGE_ROWS = 4_096;

  private interface Entry {
    void read() throws IOException;
  }

  /** A position in one leaf. */
  private final class Leaf {
    private final ColumnSchema schema;
    private final ParquetPages pages;
    private ParquetValues values;
    private int index;

    Leaf(ColumnSchema schema, ParquetPages pages) throws IOException {
      this.schema = schema;
      this.pages = pages;
      values = ParquetValues.of(column, schema, pages);
    }

    boolean lacks(SchemaNode node) {
      if (index == values.size()) {
        throw ParquetPages.damaged(schema);
      }
      int[] levels = values.page().definitionLevels();
      return levels != null && levels[index] < node.maxDefinitionLevel();
    }

    boolean repeats(SchemaNode node) {
      return index < values.size()
          && values.page().repetitionLevels()[index] >= node.maxRepetitionLevel();
    }

    void advance() throws IOException {
      if (++index == values.size() && pages.hasNext()) {
        values = ParquetValues.of(column, schema, pages);
        index = 0;
      }
    }
  }

  private final int column;
  private final SchemaNode root;
  private final RowAssembler speller;
  private final List<Leaf> leaves = new ArrayList<>();
  private final int firstLeaf;
  private final long endRow;
  private long row;

  /** {@code speller} fits the leaves' values, and gets no rows. */
  ParquetNest(
      int column,
      SchemaNode root,
      List<ColumnSchema> schemas,
      List<ParquetPages> pages,
      RowAssembler speller,
      long firstRow,
      long rows)
      throws IOException {
    this.column = column;
    this.root = root;
    this.speller = speller;
    for (int i = 0; i < schemas.size(); i++) {
      leaves.add(new Leaf(schemas.get(i), pages.get(i)));
    }
    firstLeaf = schemas.getFirst().columnIndex();
    row = firstRow;
    endRow = firstRow + rows;
  }

  static boolean isNested(SchemaNode node) {
    return node instanceof SchemaNode.GroupNode || node.maxRepetitionLevel() > 0;
  }

  /** Old writers annotate a map as its entries are, which the format says to accept. */
  static boolean isMap(SchemaNode.GroupNode group) {
    return group.isMap() || group.convertedType() == ConvertedType.MAP_KEY_VALUE;
  }

  /** The file's indexes of a node's leaves. */
  static IntStream leavesOf(SchemaNode node) {
    return IntStream.rangeClosed(edge(node, true), edge(node, false));
  }

  private static int edge(SchemaNode node, boolean first) {
    return switch (node) {
      case SchemaNode.PrimitiveNode leaf -> leaf.columnIndex();
      case SchemaNode.GroupNode group ->
          edge(first ? group.children().getFirst() : group.children().getLast(), first);
    };
  }

  /** The next rows' values, which end soon after so much text. */
  ParquetValues next(long pageChars) throws IOException {
    List<@Nullable String> texts = new ArrayList<>();
    for (long chars = 0; row < endRow && texts.size() < PAGE_ROWS && chars < pageChars; row++) {
      try {
        NestedWriter value = speller.open(column);
        readField(root, value);
        String text = value.finish();
        texts.add(text);
        chars += text == null ? 0 : text.length();
      } catch (BadValue bad) {
        throw BatchReader.badRow(
            row + 1, bad.inColumn(speller.fieldNames().get(column)).getMessage());
      }
    }
    return ParquetValues.ofNested(column, texts);
  }

  private void readField(SchemaNode node, NestedWriter out) throws IOException {
    if (node.repetitionType() == RepetitionType.REPEATED) {
      readList(node, node, out);
    } else {
      readValue(node, out);
    }
  }

  private void readValue(SchemaNode node, NestedWriter out) throws IOException {
    Leaf first = firstLeafOf(node);
    if (first.lacks(node)) {
      out.addNull();
      skip(node);
    } else if (!(node instanceof SchemaNode.GroupNode group)) {
      first.values.putOne(first.index, speller);
      first.advance();
    } else if (group.isVariant()) {
      throw new BadValue("Parquet's variants can't be read: save them as JSON");
    } else if (group.isList()) {
      readList(group.children().getFirst(), group.getListElement(), out);
    } else {
      out.start('{');
      if (isMap(group)) {
        readMap(group, out);
      } else {
        for (SchemaNode member : group.children()) {
          out.addName(member.name());
          readField(member, out);
        }
      }
      out.end('}');
    }
  }

  private void readMap(SchemaNode.GroupNode map, NestedWriter out) throws IOException {
    if (map.children().size() != 1
        || !(map.children().getFirst() instanceof SchemaNode.GroupNode entries)
        || entries.repetitionType() != RepetitionType.REPEATED
        || entries.children().size() > 2) {
      throw new BadValue("a map is not laid out as Parquet prescribes");
    }
    List<SchemaNode> keyAndValue = entries.children();
    readEntries(
        entries,
        () -> {
          if (keyAndValue.getFirst() instanceof SchemaNode.GroupNode) {
            throw new BadValue("a map's key is a list, a map or a struct");
          }
          out.expectName();
          readValue(keyAndValue.getFirst(), out);
          if (keyAndValue.size() == 1) {
            out.addNull();
          } else {
            readField(keyAndValue.getLast(), out);
          }
        });
  }

  private void readList(SchemaNode repeated, SchemaNode element, NestedWriter out)
      throws IOException {
    out.start('[');
    readEntries(repeated, () -> readValue(element, out));
    out.end(']');
  }

  private void readEntries(SchemaNode repeated, Entry entry) throws IOException {
    Leaf first = firstLeafOf(repeated);
    if (first.lacks(repeated)) {
      skip(repeated);
      return;
    }
    do {
      entry.read();
    } while (first.repeats(repeated));
  }

  /** What is null or empty takes one place in each of its leaves. */
  private void skip(SchemaNode node) throws IOException {
    for (int leaf = edge(node, true); leaf <= edge(node, false); leaf++) {
      leaves.get(leaf - firstLeaf).advance();
    }
  }

  private Leaf firstLeafOf(SchemaNode node) {
    return leaves.get(edge(node, true) - firstLeaf);
  }
}
