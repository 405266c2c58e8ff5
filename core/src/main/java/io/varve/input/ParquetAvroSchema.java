package io.varve.input;

import io.varve.base.VarveException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Kafka Connect writes Parquet by way of Avro. A Debezium date is then a plain integer, and only
 * the Avro schema in the footer says more.
 */
final class ParquetAvroSchema {
  static final String KEY = "parquet.avro.schema";

  private final Map<Integer, ConnectType> types = new HashMap<>();

  private ParquetAvroSchema() {}

  /** By the leaves' places among the file's. */
  static Map<Integer, ConnectType> typesOf(ParquetNode root, @Nullable String avro) {
    var found = new ParquetAvroSchema();
    if (avro != null && avro.contains("connect.name")) {
      try {
        found.collect(root, AvroSchema.parse(avro, List.of()));
      } catch (VarveException invalid) {
        throw VarveException.badInput("its footer has a schema, and " + invalid.getMessage());
      }
    }
    return found.types;
  }

  private void collect(ParquetNode node, Schema schema) {
    switch (schema.getType()) {
      case UNION -> {
        List<Schema> choices = schema.getTypes().stream().filter(it -> !it.isNullable()).toList();
        if (choices.size() == 1) {
          collect(node, choices.getFirst());
        } else if (choices.size() == node.children().size()) {
          for (int i = 0; i < choices.size(); i++) {
            collect(node.children().get(i), choices.get(i));
          }
        }
      }
      case RECORD -> {
        for (ParquetNode child : node.children()) {
          Schema.Field field = schema.getField(child.name());
          if (field != null) {
            collect(child, field.schema());
          }
        }
      }
      case ARRAY -> {
        if (node.isList()) {
          collect(node.listElement(), schema.getElementType());
        }
      }
      case MAP ->
          node.children().stream()
              .flatMap(entries -> entries.children().stream().skip(1))
              .forEach(value -> collect(value, schema.getValueType()));
      default -> {
        ConnectType type = ConnectType.of(schema);
        if (type != null && node.isLeaf()) {
          types.put(node.firstLeaf(), type);
        }
      }
    }
  }
}
