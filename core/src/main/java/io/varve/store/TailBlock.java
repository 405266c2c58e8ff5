package io.varve.store;

import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Fresh rows of many origins in one batch. Each row has a tag, by which a snapshot shows or hides
 * it.
 */
record TailBlock(RowBatch rows, int[] tagOfRow, List<Tag> tags, long bytes) {
  TailBlock(RowBatch rows, int[] tagOfRow, List<Tag> tags) {
    this(rows, tagOfRow, tags, rows.heapBytes());
  }

  /** The rows of one origin that arrived together, in the chunk numbered {@code seq}. */
  record Tag(FreshOrigin origin, long seq, int rows) {}

  /** Tags a batch whose rows come in one run for each tag. */
  static TailBlock ofRuns(RowBatch rows, List<Tag> tags) {
    int[] tagOfRow = new int[rows.rows()];
    for (int tag = 0, row = 0; tag < tags.size(); row += tags.get(tag++).rows()) {
      Arrays.fill(tagOfRow, row, row + tags.get(tag).rows(), tag);
    }
    return new TailBlock(rows, tagOfRow, tags);
  }

  /** One block in the table's sort order, of the rows whose origins are not dropped. */
  static TailBlock merge(List<TailBlock> blocks, TableSchema schema) {
    List<TailBlock> kept = blocks.stream().map(TailBlock::withoutDropped).toList();
    RowBatch rows = RowBatch.concat(kept.stream().map(TailBlock::rows).toList());
    List<Tag> tags = new ArrayList<>();
    int[] unsortedTags = new int[rows.rows()];
    int row = 0;
    for (TailBlock block : kept) {
      for (int tag : block.tagOfRow) {
        unsortedTags[row++] = tags.size() + tag;
      }
      tags.addAll(block.tags);
    }
    int[] order = rows.sortOrder(schema);
    int[] tagOfRow = new int[order.length];
    Arrays.setAll(tagOfRow, i -> unsortedTags[order[i]]);
    return new TailBlock(rows.sorted(schema, order), tagOfRow, tags);
  }

  int size() {
    return tagOfRow.length;
  }

  /** The rows whose origins are not dropped. */
  int keptRows() {
    int kept = 0;
    for (Tag tag : tags) {
      kept += tag.origin.dropped ? 0 : tag.rows;
    }
    return kept;
  }

  private TailBlock withoutDropped() {
    List<Tag> keptTags = new ArrayList<>();
    int[] renumbered = new int[tags.size()];
    for (int i = 0; i < renumbered.length; i++) {
      Tag tag = tags.get(i);
      renumbered[i] = tag.origin.dropped ? -1 : keptTags.size();
      if (!tag.origin.dropped) {
        keptTags.add(tag);
      }
    }
    if (keptTags.size() == tags.size()) {
      return this;
    }
    int[] keptRows = new int[keptRows()];
    int[] keptTagOfRow = new int[keptRows.length];
    for (int row = 0, kept = 0; kept < keptRows.length; row++) {
      int tag = renumbered[tagOfRow[row]];
      if (tag >= 0) {
        keptRows[kept] = row;
        keptTagOfRow[kept++] = tag;
      }
    }
    return new TailBlock(rows.take(keptRows), keptTagOfRow, keptTags);
  }
}
