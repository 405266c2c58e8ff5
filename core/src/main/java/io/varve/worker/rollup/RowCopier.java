package io.varve.worker.rollup;

import io.varve.schema.TableSchema;
import io.varve.segment.Division;
import io.varve.segment.EncodedSegment;
import io.varve.segment.Segment;
import io.varve.segment.SegmentMerger;
import io.varve.segment.SegmentWriter;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.TaskBuffers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Merges the rows that many buckets have in some slots into files that are in order of key. */
record RowCopier(TableSchema schema, Capacity capacity, long slots, TaskBuffers buffers) {
  /**
   * A merge takes a slice of each input for every chunk that it writes. With hundreds of inputs
   * those are a few rows each, and two rounds are several times as quick as one.
   */
  private static final int INPUTS_AT_ONCE = 32;

  /** Takes earlier rollups' files, and other segments in order of time. */
  void copy(List<Segment> rolled, List<Segment> segments, Consumer<EncodedSegment> sink) {
    List<Segment> inputs = new ArrayList<>(rolled);
    if (segments.size() <= 2 * INPUTS_AT_ONCE) {
      inputs.addAll(segments);
    } else {
      segments.stream()
          .gather(Gatherers.windowFixed(INPUTS_AT_ONCE))
          .forEach(some -> merge(some, file -> inputs.add(buffers.keep(file.bytes()))));
    }
    merge(inputs, sink);
  }

  private void merge(List<Segment> inputs, Consumer<EncodedSegment> sink) {
    int fileRows = (int) Math.ceil(capacity.outputRows(schema) / capacity.bulk(schema, inputs));
    SegmentMerger merger =
        new SegmentMerger(schema, inputs, fileRows, new Division(slots, 1), capacity.heapBytes());
    for (int output = 0; output < merger.outputs(); output++) {
      SegmentWriter.writeAcrossBuckets(
          schema, merger.partsOf(output), capacity.bytesPerThread(), sink);
    }
  }
}
