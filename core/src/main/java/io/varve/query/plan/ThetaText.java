package io.varve.query.plan;

import java.lang.foreign.MemorySegment;
import java.util.Base64;
import org.apache.datasketches.theta.ThetaSetOperation;
import org.apache.datasketches.theta.ThetaSketch;

/** A theta sketch as a value of the engine: its compact form, in Base64. */
public final class ThetaText {
  public static final ThetaSketch EMPTY = ThetaSetOperation.builder().buildUnion().getResult();

  private ThetaText() {}

  public static String of(ThetaSketch sketch) {
    return Base64.getEncoder().encodeToString(sketch.compact().toByteArray());
  }

  public static ThetaSketch read(String text) {
    return ThetaSketch.heapify(MemorySegment.ofArray(Base64.getDecoder().decode(text)));
  }
}
