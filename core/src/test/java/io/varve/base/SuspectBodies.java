package io.varve.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** Gives tests the names by which nodes know a request's rows. */
public final class SuspectBodies {
  private SuspectBodies() {}

  public static List<String> namesOf(String kind, long table, String place, String body) {
    var suspects = new Suspects(Clock.SYSTEM, 0);
    return new SuspectBody(kind, table, place, body.getBytes(UTF_8))
        .read(suspects, () -> suspects.sample().iterator().next().names());
  }
}
