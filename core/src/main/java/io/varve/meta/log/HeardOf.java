package io.varve.meta.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a replica has known the witness to reach, kept across restarts so that it can tell a copy
 * of its storage. An earlier position is still true, so the file is not synced, and may be lost.
 */
final class HeardOf {
  private static final Logger LOG = LoggerFactory.getLogger(HeardOf.class);

  /** It stands twice, since with a bit flipped it may still be a position. */
  private static final Pattern TEXT = Pattern.compile("(([0-9]{1,18}) ([0-9]{1,18})\n)\\1");

  private final Path file;
  private volatile Position position = Position.NONE;

  HeardOf(Path logFolder) {
    file = logFolder.resolve("witnessed");
    try {
      Matcher text = TEXT.matcher(new String(Files.readAllBytes(file), US_ASCII));
      if (text.matches()) {
        position = new Position(Long.parseLong(text.group(2)), Long.parseLong(text.group(3)));
      }
    } catch (IOException e) {
      LOG.debug("Could not read {}", file, e);
    }
  }

  /** The later of what is kept and another position. */
  Position orLater(Position witnessed) {
    Position kept = position;
    return kept.isBehind(witnessed) ? witnessed : kept;
  }

  synchronized void raiseTo(Position witnessed) {
    if (position.isBehind(witnessed)) {
      position = witnessed;
      Path draft = file.resolveSibling("witnessed.draft");
      try {
        Files.writeString(draft, (witnessed.term() + " " + witnessed.index() + "\n").repeat(2));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        LOG.debug("Could not write {}", file, e);
      }
    }
  }
}
