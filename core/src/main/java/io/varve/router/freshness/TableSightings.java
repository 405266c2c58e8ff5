package io.varve.router.freshness;

import io.varve.timeline.TableView;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sightings of one table's topics. The loop changes them, and any thread may ask for an age.
 * Only the first query after a commit or a sighting works the watermark out.
 */
final class TableSightings {
  private record Judged(long commit, Map<String, TopicSightings> from, Watermark watermark) {}

  private volatile Map<String, TopicSightings> byTopic = Map.of();
  private volatile @Nullable Judged latest;

  void add(String topicId, Sighting sighting) {
    Map<String, TopicSightings> more = new HashMap<>(byTopic);
    more.put(topicId, more.getOrDefault(topicId, TopicSightings.NONE).with(sighting));
    byTopic = more;
  }

  void thin(Set<String> wantedTopics, long nowNanos) {
    Map<String, TopicSightings> fewer = new HashMap<>(byTopic);
    fewer.keySet().retainAll(wantedTopics);
    fewer.replaceAll((_, sightings) -> sightings.thinned(nowNanos));
    byTopic = fewer;
  }

  @SuppressWarnings("ReferenceEquality") // Each change makes another map.
  Age ageOf(Served served, TableView table, Demand query) {
    Map<String, TopicSightings> now = byTopic;
    Judged known = latest;
    long commit = served.timeline().commit();
    if (known == null || known.commit != commit || known.from != now) {
      known = new Judged(commit, now, Watermark.of(table, served.timeline().nextOrigin(), now));
      latest = known;
    }
    return known.watermark.ageOf(served, query);
  }
}
