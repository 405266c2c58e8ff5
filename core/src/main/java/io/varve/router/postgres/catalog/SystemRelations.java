package io.varve.router.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** The definitions of the relations in pg_catalog and information_schema, from a resource. */
final class SystemRelations {
  /** By qualified name. */
  static final Map<String, Catalog.Entry> ALL = load();

  private SystemRelations() {}

  /** A name without a schema is looked for in pg_catalog. */
  static Catalog.@Nullable Entry find(List<String> name) {
    String schema = name.size() == 1 ? Catalog.SYSTEM : name.get(name.size() - 2);
    return ALL.get(schema + "." + name.getLast());
  }

  private static Map<String, Catalog.Entry> load() {
    Map<String, Catalog.Entry> all = new LinkedHashMap<>();
    try {
      String text = IOUtils.toString(SystemRelations.class.getResource("relations.txt"), UTF_8);
      text.replace("\n  ", " ")
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> List.of(line.split(" ", -1)))
          .forEach(words -> all.put(words.getFirst(), entryOf(words)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return all;
  }

  private static Catalog.Entry entryOf(List<String> words) {
    List<Field> fields = new ArrayList<>();
    Set<String> required = new HashSet<>();
    for (String column : words.subList(3, words.size())) {
      String[] parts = column.split("[:!]", -1);
      fields.add(new Field(parts[0], Objects.requireNonNull(PgType.named(parts[1]), column)));
      if (column.endsWith("!")) {
        required.add(parts[0]);
      }
    }
    String[] name = words.getFirst().split("\\.", -1);
    return new Catalog.Entry(
        Long.parseLong(words.get(1)),
        name[0],
        name[1],
        words.get(2).equals("v"),
        fields,
        required,
        null);
  }
}
