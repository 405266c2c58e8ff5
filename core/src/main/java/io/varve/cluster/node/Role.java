package io.varve.cluster.node;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The job of a process. */
public enum Role {
  META,
  WRITER,
  STORE,
  ROUTER,
  WORKER;

  /** The name that users see and type. */
  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
