package io.varve.timeline.catalog;

import io.varve.base.Since;
import io.varve.base.Version;
import org.jspecify.annotations.Nullable;

/**
 * A version of the catalog's rules. The log holds commands, and every replica decides them again,
 * also years later. So each log entry names its rules, and a released version never changes: not
 * its decisions, its constants or the wording of its refusals. {@code FrozenRulesTest} holds it to
 * that.
 */
public enum Rules {
  /** Release 0.1.0. */
  V1,
  /** Release 0.2.0. */
  V2,
  /** Release 0.3.0. */
  V3,
  /** Release 0.4.0. */
  V4,
  /** Release 0.5.0. */
  @Since(5)
  V5,
  /** Release 0.6.0. */
  @Since(6)
  V6,
  @Since(7)
  V7;

  /** The rules of the entries that this release writes, once its upgrade is finalized. */
  public static final Rules CURRENT = values()[Version.PROTOCOL - 1];

  /** The rules of that number, or null if they are from a later release. */
  public static @Nullable Rules numbered(int number) {
    return number >= 1 && number <= values().length ? values()[number - 1] : null;
  }

  public int number() {
    return ordinal() + 1;
  }

  boolean since(Rules first) {
    return compareTo(first) >= 0;
  }
}
