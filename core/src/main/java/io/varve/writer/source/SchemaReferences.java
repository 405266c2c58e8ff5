package io.varve.writer.source;

import io.varve.base.VarveException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * Collects all that one schema refers to. Its references may reach a name in several versions, of
 * which the producer had one. Confluent's serializer writes Avro by the first that it meets.
 * Protobuf is written by compiled classes, which are at least as new as each.
 */
final class SchemaReferences {
  private static final int MAX_NAMES = 256;
  private static final int MAX_VERSIONS = 4 * MAX_NAMES;

  /** Version -1 is the latest. */
  record Reference(String name, String subject, int version) {
    private String context() {
      return SchemaRegistry.contextOf(subject);
    }
  }

  private final Function<Reference, JsonNode> registry;
  private final boolean newestCounts;
  private final Map<Reference, JsonNode> fetched = new HashMap<>();
  private final Set<Reference> own = new HashSet<>();
  private final Set<String> seen = new HashSet<>();
  private final SequencedMap<String, String> texts = new LinkedHashMap<>();

  SchemaReferences(Function<Reference, JsonNode> registry, boolean newestCounts) {
    this.registry = registry;
    this.newestCounts = newestCounts;
  }

  /** Their texts by name, each after those that it refers to. */
  SequencedMap<String, String> of(JsonNode schema, String context) {
    if (newestCounts) {
      own.addAll(referencesOf(schema, context));
      fetchAll(schema, context);
    }
    add(schema, context);
    return texts;
  }

  private void fetchAll(JsonNode schema, String context) {
    for (Reference reference : referencesOf(schema, context)) {
      if (!fetched.containsKey(reference)) {
        requireAtMost(MAX_VERSIONS, fetched.size() + 1);
        fetchAll(fetched.computeIfAbsent(reference, registry), reference.context());
      }
    }
  }

  private void add(JsonNode schema, String context) {
    for (Reference reference : referencesOf(schema, context)) {
      if (seen.add(reference.name)) {
        requireAtMost(MAX_NAMES, seen.size());
        JsonNode found = fetched.computeIfAbsent(newestFetched(reference), registry);
        add(found, reference.context());
        texts.put(reference.name, found.path("schema").asString());
      }
    }
  }

  /**
   * Versions say nothing across subjects, so the subject that the producer's schema names counts.
   * Among others, a registry numbers schemas as it first sees them.
   */
  private Reference newestFetched(Reference reference) {
    return fetched.keySet().stream()
        .filter(other -> other.name.equals(reference.name))
        .max(
            Comparator.comparing((Reference each) -> own.contains(each))
                .thenComparingInt(this::registeredAs)
                .thenComparing(Reference::subject))
        .map(this::newestOfSubject)
        .orElse(reference);
  }

  private int registeredAs(Reference reference) {
    return fetched.computeIfAbsent(reference, registry).path("id").asInt(0);
  }

  private Reference newestOfSubject(Reference reference) {
    return fetched.keySet().stream()
        .filter(
            other -> other.name.equals(reference.name) && other.subject.equals(reference.subject))
        .max(Comparator.comparing(Reference::version, Integer::compareUnsigned))
        .orElse(reference);
  }

  /** They are in the schema's context, unless they name one. */
  private static List<Reference> referencesOf(JsonNode schema, String context) {
    return schema
        .path("references")
        .valueStream()
        .map(each -> {
          String named = each.path("subject").asString("");
          return new Reference(
              each.path("name").asString(""),
              SchemaRegistry.contextOf(named).isEmpty() ? context + named : named,
              each.path("version").asInt(-1));
        })
        .toList();
  }

  private static void requireAtMost(int most, int count) {
    if (count > most) {
      throw VarveException.badInput("it refers to more than " + most + " others");
    }
  }
}
