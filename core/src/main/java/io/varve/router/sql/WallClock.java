package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/**
 * The clock on which JDBC's times travel, as readings in milliseconds. It refuses those that would
 * arrive as another time.
 */
record WallClock(ZoneId zone) {
  long reading(long millis) {
    ZonedDateTime time = Instant.ofEpochMilli(millis).atZone(zone);
    requireExact(time);
    return millis + 1000L * time.getOffset().getTotalSeconds();
  }

  long instant(long reading) {
    ZonedDateTime time =
        LocalDateTime.ofInstant(Instant.ofEpochMilli(reading), ZoneOffset.UTC).atZone(zone);
    requireExact(time);
    return time.toInstant().toEpochMilli();
  }

  /** The driver reads a repeated hour as its second pass, and sends both passes alike. */
  private void requireExact(ZonedDateTime time) {
    if (!time.equals(time.withLaterOffsetAtOverlap())) {
      throw new VarveException(
          ErrorCode.SQL_UNSUPPORTED,
          "Avatica's driver would be off at %s, in an hour that the clocks of %s repeat. Use Varve's driver, io.varve.jdbc.Driver, or the sqlTimeZone UTC"
              .formatted(time.toInstant(), zone));
    }
  }
}
