package io.varve.input;

import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.LogicalType;
import org.jspecify.annotations.Nullable;

/** Puts a list's, a map's or a struct's values together from its leaves, in one row group. */
final class ParquetNest {
  private static final int PAGE_ROWS = 4_096;

  private interface Entry {
    void read() throws IOException;
  }

  /** A position in one leaf. */
  private final class Leaf {
    private final ParquetNode schema;
    private final ParquetPages pages;
    private ParquetValues values;
    private int index;

    Leaf(ParquetNode schema, ParquetPages pages) throws IOException {
      this.schema = schema;
      this.pages = pages;
      values = ParquetValues.of(column, schema, pages);
    }

    boolean lacks(ParquetNode node) {
      if (index == values.size()) {
        throw schema.damaged();
      }
      int[] levels = values.page().definitions();
      return levels != null && levels[index] < node.definition();
    }

    boolean repeats(ParquetNode node) {
      return index < values.size() && values.page().repetitions()[index] >= node.repetition();
    }

    void advance() throws IOException {
      if (++index == values.size() && pages.hasNext()) {
        values = ParquetValues.of(column, schema, pages);
        index = 0;
      }
    }
  }

  private final int column;
  private final ParquetNode root;
  private final RowAssembler speller;
  private final List<Leaf> leaves = new ArrayList<>();
  private final int firstLeaf;
  private final long endRow;
  private long row;

  /** {@code speller} fits the leaves' values, and gets no rows. */
  ParquetNest(
      int column,
      ParquetNode root,
      List<ParquetNode> schemas,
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
    firstLeaf = root.firstLeaf();
    row = firstRow;
    endRow = firstRow + rows;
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
    for (Leaf leaf : leaves) {
      if (row == endRow && leaf.index < leaf.values.size()) {
        throw leaf.schema.damaged();
      }
    }
    return ParquetValues.ofNested(column, texts);
  }

  private void readField(ParquetNode node, NestedWriter out) throws IOException {
    if (node.isRepeated()) {
      readList(node, node, out);
    } else {
      readValue(node, out);
    }
  }

  private void readValue(ParquetNode node, NestedWriter out) throws IOException {
    Leaf first = firstLeafOf(node);
    if (first.lacks(node)) {
      out.addNull();
      skip(node);
    } else if (node.isLeaf()) {
      first.values.putOne(first.index, speller);
      first.advance();
    } else if (node.is(LogicalType._Fields.VARIANT)) {
      throw new BadValue("Parquet's variants can't be read: save them as JSON");
    } else if (node.isList()) {
      ParquetNode element = node.listElement();
      readList(node.children().getFirst(), element, out);
    } else {
      out.start('{');
      if (node.isMap()) {
        readMap(node, out);
      } else {
        for (ParquetNode member : node.children()) {
          out.addName(member.name());
          readField(member, out);
        }
      }
      out.end('}');
    }
  }

  private void readMap(ParquetNode map, NestedWriter out) throws IOException {
    ParquetNode entries = map.children().getFirst();
    if (map.children().size() != 1
        || entries.isLeaf()
        || !entries.isRepeated()
        || entries.children().size() > 2) {
      throw new BadValue("a map is not laid out as Parquet prescribes");
    }
    List<ParquetNode> keyAndValue = entries.children();
    readEntries(
        entries,
        () -> {
          if (!keyAndValue.getFirst().isLeaf()) {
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

  private void readList(ParquetNode repeated, ParquetNode element, NestedWriter out)
      throws IOException {
    out.start('[');
    readEntries(repeated, () -> readValue(element, out));
    out.end(']');
  }

  private void readEntries(ParquetNode repeated, Entry entry) throws IOException {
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
  private void skip(ParquetNode node) throws IOException {
    for (int leaf = 0; leaf < node.leafCount(); leaf++) {
      leaves.get(node.firstLeaf() + leaf - firstLeaf).advance();
    }
  }

  private Leaf firstLeafOf(ParquetNode node) {
    if (node.leafCount() == 0) {
      throw new BadValue("a struct has no fields, so nothing tells whether it is null");
    }
    return leaves.get(node.firstLeaf() - firstLeaf);
  }
}
