package io.varve.bench.standby;

import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What {@code bin/varve promote} has reported. */
record Promoted(long commit, Instant wholeAt, long unfinishedJobs) {
  private static final Pattern STATE = Pattern.compile("Standby: commit ([0-9]+), .* by (\\S+)");

  static Promoted by(Site standby) {
    Processes.run(
        standby.varve("promote", standby.location()),
        standby.log("promote"),
        Duration.ofMinutes(5));
    try {
      String report = Files.readString(standby.log("promote"));
      Matcher state = STATE.matcher(report);
      if (!state.find()) {
        throw new IllegalStateException("promote names no commit:\n" + report);
      }
      return new Promoted(
          Long.parseLong(state.group(1)),
          Instant.parse(state.group(2)),
          report.lines().filter(line -> line.contains("runs again by itself")).count());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
