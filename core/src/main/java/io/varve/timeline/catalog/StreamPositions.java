package io.varve.timeline.catalog;

import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.TableBook.LeftTopic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lists all that a table has committed from Kafka, each topic once. Offsets belong to topics' ids
 * and outlive streams, but users know them by streams' names.
 */
final class StreamPositions {
  /** Joins a stream's name to the id of a topic that it read earlier. No name holds it. */
  private static final String EARLIER = "@";

  private StreamPositions() {}

  static Map<String, Map<Integer, Long>> of(TableView table, TableBook book) {
    Map<String, Map<Integer, Long>> positions = new TreeMap<>();
    table.streams().forEach(stream -> positions.put(stream.name(), new TreeMap<>()));
    Map<String, String> names = namesOfTopics(table, book);
    for (TableBook.Offset offset : book.offsets()) {
      String id = offset.partition().topicId();
      positions
          .computeIfAbsent(names.getOrDefault(id, EARLIER + id), _ -> new TreeMap<>())
          .put(offset.partition().number(), offset.committed());
    }
    return positions;
  }

  /** Refuses if earlier rules left too little to tell some stream's offsets without Kafka. */
  static void requireKnown(TableView table, TableBook book) {
    Map<String, Map<Integer, Long>> positions = of(table, book);
    boolean unnamed = positions.keySet().stream().anyMatch(name -> name.startsWith(EARLIER));
    for (StreamView stream : table.streams()) {
      Map<Integer, Long> own = positions.getOrDefault(stream.name(), Map.of());
      if ((unnamed && own.isEmpty() && stream.state() != StreamView.State.FAILED)
          || own.values().stream().anyMatch(offset -> offset < 0)) {
        throw Refusal.conflict(
            "The offsets of stream "
                + stream.name()
                + " are not known until it has reached Kafka: try again once it runs");
      }
    }
  }

  private static Map<String, String> namesOfTopics(TableView table, TableBook book) {
    Map<String, String> names = new HashMap<>();
    List<LeftTopic> latestFirst = book.leftTopics().reversed();
    List<StreamView> working =
        table.streams().stream().filter(each -> each.state() != StreamView.State.FAILED).toList();
    working.forEach(stream -> nameOwnTopic(stream, names));
    for (StreamView stream : working) {
      if (stream.topicId() == null) {
        latestFirst.stream()
            .filter(left -> left.name().equals(stream.spec().topic()))
            .findFirst()
            .ifPresent(left -> names.putIfAbsent(left.id(), stream.name()));
      }
    }
    table.streams().forEach(stream -> nameOwnTopic(stream, names));
    for (LeftTopic left : latestFirst) {
      boolean taken = table.stream(left.stream()) != null || names.containsValue(left.stream());
      names.putIfAbsent(left.id(), taken ? left.stream() + EARLIER + left.id() : left.stream());
    }
    return names;
  }

  private static void nameOwnTopic(StreamView stream, Map<String, String> names) {
    if (stream.topicId() != null) {
      names.putIfAbsent(stream.topicId(), stream.name());
    }
  }
}
