package io.varve.http;

/** What a route demands and a token grants. Each level includes those before it. */
public enum Access {
  OPEN,

  /** Only for a route that keeps to {@link HttpRequest#tenant}'s tables and rows. */
  TENANT,

  READ,
  WRITE,
  ADMIN;

  public boolean includes(Access other) {
    return compareTo(other) >= 0;
  }
}
