package io.varve.query.function;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;
import org.joda.time.tz.CachedDateTimeZone;
import org.joda.time.tz.Provider;
import org.jspecify.annotations.Nullable;

/**
 * Gives Joda-Time the JDK's zone rules in place of its own, so that all functions share one copy.
 */
final class JdkZones implements Provider {
  /** Names of fixed offsets, which the JDK knows only as short forms. */
  private static final Set<String> SHORT_NAMES = Set.of("EST", "HST", "MST");

  private final Map<String, DateTimeZone> zones =
      new ConcurrentHashMap<>(Map.of("UTC", DateTimeZone.UTC));
  private final Set<String> ids =
      Stream.concat(ZoneId.getAvailableZoneIds().stream(), SHORT_NAMES.stream())
          .collect(Collectors.toUnmodifiableSet());

  @Override
  public @Nullable DateTimeZone getZone(String id) {
    return ids.contains(id)
        ? zones.computeIfAbsent(id, _ -> CachedDateTimeZone.forZone(new Zone(id)))
        : null;
  }

  @Override
  public Set<String> getAvailableIDs() {
    return ids;
  }

  private static final class Zone extends DateTimeZone {
    private static final long serialVersionUID = 1;

    private final ZoneRules rules;

    Zone(String id) {
      super(id);
      rules = ZoneId.of(id, ZoneId.SHORT_IDS).getRules();
    }

    /** Any key makes Joda-Time ask the JDK for the zone's name. */
    @Override
    public String getNameKey(long millis) {
      return getID();
    }

    @Override
    public int getOffset(long millis) {
      return rules.getOffset(Instant.ofEpochMilli(millis)).getTotalSeconds() * 1000;
    }

    @Override
    public int getStandardOffset(long millis) {
      return rules.getStandardOffset(Instant.ofEpochMilli(millis)).getTotalSeconds() * 1000;
    }

    @Override
    public boolean isFixed() {
      return rules.isFixedOffset();
    }

    @Override
    public long nextTransition(long millis) {
      ZoneOffsetTransition next = rules.nextTransition(Instant.ofEpochMilli(millis));
      return next == null ? millis : next.getInstant().toEpochMilli();
    }

    /** Joda-Time wants the last instant before the transition. */
    @Override
    public long previousTransition(long millis) {
      ZoneOffsetTransition last =
          rules.previousTransition(Instant.ofEpochMilli(millis).plusMillis(1));
      return last == null ? millis : last.getInstant().toEpochMilli() - 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Zone zone && zone.getID().equals(getID());
    }

    @Override
    public int hashCode() {
      return getID().hashCode();
    }
  }
}
