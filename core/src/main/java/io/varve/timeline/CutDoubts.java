package io.varve.timeline;

import io.varve.base.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What may yet show that a topic's ends do not part its records as the request's moment did.
 *
 * @param opened by partition, the first offsets of open transactions that lie before its end, since
 *     other producers' records follow. If one commits, no offset parts early from late.
 * @param epochs those of the leaders that told the ends, if some broker that may know of their
 *     successors had yet to answer
 */
@Since(7)
public record CutDoubts(Map<Integer, List<Long>> opened, Map<Integer, Integer> epochs) {
  public static final CutDoubts NONE = new CutDoubts(Map.of(), Map.of());

  public CutDoubts {
    opened = Collections.unmodifiableMap(new TreeMap<>(opened));
    epochs = Collections.unmodifiableMap(new TreeMap<>(epochs));
  }
}
