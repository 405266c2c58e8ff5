package io.varve.meta.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.ImageObjects;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.log.Witness;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metadata of a standby: the original's states, and the fence. See docs/protocol.md. */
record Standby(ObjectStore objects) {
  private static final String PREFIX = UnfinishedCopy.STANDBY;
  private static final String SEEN = PREFIX + "seen";
  private static final String BAD = PREFIX + "bad-";
  private static final String NAME = PREFIX + "name";
  private static final String UNAWAITED = PREFIX + "unawaited";
  private static final String FENCE = "meta/promoted";
  private static final Pattern TIME_AND_COPY = Pattern.compile("-([0-9]{1,18})-[12]");
  private static final Pattern SIGHTING = Pattern.compile("([0-9]{1,18}) ([0-9]{1,18})\n");

  /** The original had acknowledged nothing after this commit at this time of a follower's. */
  record Sighting(long commit, long wallMillis) {}

  /** A state whose files had all been copied before it was stored. */
  record Whole(Sighting sighting, CatalogImage state) {}

  private record Stored(String key, Sighting sighting) {}

  static String originOf(UUID cluster) {
    return "standby of " + cluster;
  }

  /** Null if the storage holds no copy. */
  @Nullable String origin() {
    return textOf(UnfinishedCopy.ORIGIN);
  }

  /** It is stored twice, since all the files are of no use without it. */
  void add(Sighting sighting, CatalogImage state, Runnable beforePut) {
    for (int copy = 1; copy <= 2; copy++) {
      beforePut.run();
      var name = new NumberedKey(sighting.commit(), "-" + sighting.wallMillis() + "-" + copy);
      ImageObjects.write(objects, name.in(PREFIX), state::writeTo, Opening.scratch());
    }
  }

  /** The commit of the newest state, or 0. */
  long commit() {
    return stored().stream().mapToLong(each -> each.sighting().commit()).max().orElse(0);
  }

  /** The state with the highest commit, or null. A lower one may have lost its files. */
  @Nullable Whole newest() {
    while (true) {
      List<Stored> stored = stored();
      if (stored.isEmpty()) {
        return null;
      }
      long commit = stored.getLast().sighting().commit();
      List<String> damaged = new ArrayList<>();
      for (Stored each : stored) {
        try {
          if (each.sighting().commit() == commit) {
            return new Whole(each.sighting(), ImageObjects.read(objects, each.key()));
          }
        } catch (VarveException e) {
          if (e.code() != ErrorCode.DAMAGED) {
            throw e;
          }
          damaged.add(e.getMessage());
        }
      }
      // A follower deletes a state once it has stored a later one.
      if (stored().equals(stored)) {
        throw new VarveException(ErrorCode.DAMAGED, String.join(". ", damaged));
      }
    }
  }

  void deleteStates(LongPredicate commits, Runnable beforeDelete) {
    for (Stored each : stored()) {
      if (commits.test(each.sighting().commit())) {
        beforeDelete.run();
        objects.delete(each.key());
      }
    }
  }

  void note(Sighting seen) {
    objects.put(SEEN, (seen.commit() + " " + seen.wallMillis() + "\n").getBytes(UTF_8));
  }

  /** The last that a follower has noted of the original, or null. */
  @Nullable Sighting seen() {
    Matcher note = SIGHTING.matcher(String.valueOf(textOf(SEEN)));
    return note.matches()
        ? new Sighting(Long.parseLong(note.group(1)), Long.parseLong(note.group(2)))
        : null;
  }

  /** The keys of the objects that did not read back whole, whatever their size. */
  Set<String> badObjects() {
    return objects.list(PREFIX).stream()
        .filter(note -> note.key().startsWith(BAD))
        .map(note -> ObjectKeys.PREFIX + note.key().substring(BAD.length()))
        .collect(Collectors.toSet());
  }

  void noteBad(String key) {
    objects.put(noteOf(key), new byte[] {1});
  }

  void forgetBad(String key) {
    objects.delete(noteOf(key));
  }

  private static String noteOf(String key) {
    return BAD + key.substring(ObjectKeys.PREFIX.length());
  }

  /** What the original knows it by. The first to ask chooses that. */
  String name() {
    if (!objects.has(NAME)) {
      objects.putIfAbsent(NAME, UUID.randomUUID().toString().getBytes(UTF_8));
    }
    return UUID.nameUUIDFromBytes(objects.get(NAME)).toString();
  }

  /** Whether the original may have completed an erasure without waiting for it. */
  boolean isUnawaited() {
    return objects.has(UNAWAITED);
  }

  void noteUnawaited() {
    objects.put(UNAWAITED, new byte[] {1});
  }

  void forgetUnawaited() {
    if (isUnawaited()) {
      objects.delete(UNAWAITED);
    }
  }

  /** Stops every follower, for good. */
  void fence() {
    objects.put(FENCE, new byte[] {1});
  }

  void requireUnfenced() {
    if (objects.has(FENCE)) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The standby has been promoted, so it follows no longer");
    }
  }

  /** A fence alone does not say so, since the promotion that put it may have failed. */
  void requireNoCluster() {
    if (!new Witness(objects, Clock.SYSTEM).isBlank()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "This location already holds a cluster. If an earlier promotion made it, that is complete.");
    }
  }

  private List<Stored> stored() {
    return objects.list(PREFIX).stream().flatMap(object -> parse(object.key())).toList();
  }

  private static Stream<Stored> parse(String key) {
    NumberedKey name = NumberedKey.parse(PREFIX, key);
    Matcher rest = TIME_AND_COPY.matcher(name == null ? "" : name.rest());
    return name != null && rest.matches()
        ? Stream.of(new Stored(key, new Sighting(name.number(), Long.parseLong(rest.group(1)))))
        : Stream.empty();
  }

  private @Nullable String textOf(String key) {
    return objects.has(key) ? new String(objects.get(key), UTF_8) : null;
  }
}
