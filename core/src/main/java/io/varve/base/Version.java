package io.varve.base;

/** The release that this code belongs to. */
public final class Version {
  public static final String CURRENT = "0.7.0";

  /**
   * One number for the messages between nodes, the catalog's rules and the stored formats. A
   * release that changes any of them raises it by one.
   */
  public static final int PROTOCOL = 7;

  /** The first protocol that a cluster can be upgraded from while it runs. */
  public static final int FIRST_ROLLING_PROTOCOL = 4;

  /** The oldest protocol that this release speaks and writes. It reads all stored data. */
  public static final int OLDEST_PROTOCOL = Math.max(FIRST_ROLLING_PROTOCOL, PROTOCOL - 1);

  private Version() {}
}
