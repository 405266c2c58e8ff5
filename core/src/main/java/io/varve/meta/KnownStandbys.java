package io.varve.meta;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import java.util.List;

/**
 * The commit that each standby has reached, which its followers note in the original's storage. A
 * note that arrives late only has an erasure wait for the next.
 */
public record KnownStandbys(ObjectStore objects) {
  public static final String PREFIX = "meta/standbys/";

  public boolean has(String standby) {
    return objects.has(PREFIX + standby);
  }

  public void put(String standby, long commit) {
    objects.put(PREFIX + standby, Long.toString(commit).getBytes(UTF_8));
  }

  /** The notes of those that may lack a commit. */
  List<ObjectInfo> before(long commit) {
    return objects.list(PREFIX).stream().filter(note -> commitOf(note) < commit).toList();
  }

  private long commitOf(ObjectInfo note) {
    String text = new String(objects.get(note.key()), UTF_8);
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : 0;
  }
}
