package io.varve.timeline;

import io.varve.base.Since;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What may yet show that a topic's ends do not part its records as the request's moment did.
 *
 * @param mixed whether open transactions may lie before the ends, and are not among the {@link
 *     KeptOffsets}. They were too large to read, or too scattered to name.
 * @param epochs those of the leaders that told the ends, if some broker that may know of their
 *     successors had yet to answer
 */
@Since(7)
public record CutDoubts(boolean mixed, Map<Integer, Integer> epochs) {
  public static final CutDoubts NONE = new CutDoubts(false, Map.of());

  public CutDoubts {
    epochs = Collections.unmodifiableMap(new TreeMap<>(epochs));
  }
}
