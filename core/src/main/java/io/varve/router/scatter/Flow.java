package io.varve.router.scatter;

import io.varve.base.Interval;
import io.varve.cluster.api.ScanRequest;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;

/**
 * Whose work a query is, as two hashes.
 *
 * @param shape of its tenant, its table and its {@link #shapeOf shape}, whatever the values in it
 * @param key of the keys that it names, if any
 */
record Flow(int shape, int key) {
  private static final long YOUNG_MILLIS = Duration.ofHours(4).toMillis();

  /**
   * A stage reads other files for the last day than for an old week, which may cost a thousand
   * times as much. So its shape changes at 4 hours back, at 16, at 64 and so on.
   */
  static int shapeOf(int stage, Interval window, long nowMillis) {
    long back = (nowMillis - Math.min(Math.max(0, window.start()), nowMillis)) / YOUNG_MILLIS;
    return 31 * stage + (Long.SIZE - Long.numberOfLeadingZeros(back) + 1) / 2;
  }

  static Flow of(ScanRequest.Query query) {
    long table = HashCommon.murmurHash3(query.table() + ((long) query.tenant().hashCode() << 32));
    return new Flow(
        (int) HashCommon.murmurHash3(table + query.shape()), Long.hashCode(query.key()));
  }
}
