package io.varve.router.postgres.catalog;

import io.varve.base.Digests;
import io.varve.base.Mappers;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.Source;
import io.varve.router.postgres.dialect.TokenReader;
import io.varve.router.postgres.dialect.Tokenizer;
import io.varve.router.postgres.dialect.Tokens;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.Named;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.postgres.types.TextValues;
import io.varve.router.sql.Listed;
import io.varve.schema.Column;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** The objects that one query on the catalog can see. It holds no table that its client cannot. */
final class Catalog {
  static final String SYSTEM = "pg_catalog";
  static final String INFORMATION = "information_schema";
  static final String PUBLIC = "public";
  static final long OWNER = 10;
  static final Map<String, Long> SCHEMAS =
      new TreeMap<>(Map.of(SYSTEM, 11L, PUBLIC, 2_200L, INFORMATION, 13_000L, "sys", 13_001L));

  private static final long FIRST_USER_OID = 16_384;
  private static final int KEPT_PATTERNS = 64;
  private static final int MAX_NAME_CHARS = 1_024;

  /**
   * A table or a view.
   *
   * @param required the columns that are never null
   * @param query a view's text, if the client may see it
   */
  record Entry(
      long oid,
      String schema,
      String name,
      boolean view,
      List<Field> fields,
      Set<String> required,
      @Nullable String query) {}

  final Client client;
  final Work work;
  private final Map<Long, Entry> byOid = new LinkedHashMap<>();
  private final Map<List<String>, Entry> byName = new HashMap<>();
  private final Map<String, Relation> relations = new HashMap<>();
  private final Map<String, Pattern> patterns = new HashMap<>();

  Catalog(List<Listed> tables, Client client, Work work) {
    this.client = client;
    this.work = work;
    SystemRelations.ALL.values().forEach(this::add);
    for (Listed table : tables) {
      String schema = table.schema().equals(Source.Table.SCHEMA) ? PUBLIC : table.schema();
      if (SCHEMAS.containsKey(schema)) {
        work.hold(2L * table.columns().size());
        add(entryOf(schema, table));
      }
    }
  }

  /**
   * Its number follows from its name, so it is alike on all routers and tells of no other table.
   */
  private Entry entryOf(String schema, Listed table) {
    long oid = oidOf(schema + "." + table.name());
    while (byOid.containsKey(oid)) {
      oid++;
    }
    boolean stored = table.type().equals("TABLE");
    return new Entry(
        oid,
        schema,
        table.name(),
        !stored,
        table.columns().stream().map(Field::of).toList(),
        stored && table.columns().contains(Column.TIME) ? Set.of(Column.TIME.name()) : Set.of(),
        table.query());
  }

  private static long oidOf(String name) {
    return FIRST_USER_OID + Math.floorMod(Digests.of("oid", name), 1 << 30);
  }

  private void add(Entry entry) {
    byOid.put(entry.oid(), entry);
    byName.put(List.of(entry.schema(), entry.name()), entry);
  }

  Stream<Entry> entries() {
    return byOid.values().stream();
  }

  @Nullable Entry withOid(long oid) {
    return byOid.get(oid);
  }

  boolean isVisible(long oid) {
    Entry entry = withOid(oid);
    return entry != null && (entry.schema().equals(PUBLIC) || entry.schema().equals(SYSTEM));
  }

  private @Nullable Entry find(List<String> name) {
    if (name.size() > 1) {
      return byName.get(name.subList(name.size() - 2, name.size()));
    }
    return byName.getOrDefault(
        List.of(SYSTEM, name.getFirst()), byName.get(List.of(PUBLIC, name.getFirst())));
  }

  Relation relation(List<String> name) {
    Entry entry = SystemRelations.find(name);
    if (entry == null) {
      String spelled = String.join(".", name);
      throw find(name) == null
          ? SqlState.NO_TABLE.failure("Table " + spelled + " not found")
          : SqlErrors.unsupported(
              "Reading %s in one query with the catalog or its functions".formatted(spelled));
    }
    return relations.computeIfAbsent(
        entry.name(),
        _ -> new Relation(entry.fields(), () -> new CatalogRows(this, entry).all()).kept());
  }

  /** Takes a number or a name. */
  Named named(PgType type, Object given) {
    if (given instanceof String name && !name.matches("\\d+")) {
      Named found = findNamed(type, name);
      if (found == null) {
        throw (type == PgType.REGCLASS ? SqlState.NO_TABLE : SqlState.NO_OBJECT)
            .failure("There is no %s named %s".formatted(type.sqlName, name));
      }
      return found;
    }
    if (given instanceof Named same && type == PgType.REGPROC) {
      return same;
    }
    long oid = Values.whole(given);
    return new Named(oid, Objects.requireNonNullElse(nameOf(type, oid), oid == 0 ? "-" : "" + oid));
  }

  @Nullable Named findNamed(PgType type, String name) {
    if (type == PgType.REGTYPE) {
      PgType found = reader(name).typeName().resolved();
      return found == null ? null : named(type, (long) found.oid);
    }
    List<String> parts = partsOf(name);
    Long oid =
        switch (type) {
          case REGCLASS -> Optional.ofNullable(find(parts)).map(Entry::oid).orElse(null);
          case REGNAMESPACE -> SCHEMAS.get(parts.getLast());
          case REGROLE -> parts.getLast().equals(client.user()) ? Long.valueOf(OWNER) : null;
          default -> null;
        };
    return type == PgType.REGPROC
        ? function(parts.getLast())
        : oid == null ? null : named(type, oid);
  }

  static Named function(String name) {
    return new Named(oidOf(name), name);
  }

  private @Nullable String nameOf(PgType type, long oid) {
    return switch (type) {
      case REGTYPE -> Optional.ofNullable(PgType.withOid(oid)).map(it -> it.sqlName).orElse(null);
      case REGCLASS ->
          Optional.ofNullable(withOid(oid))
              .map(it ->
                  (isVisible(oid) ? "" : it.schema() + ".")
                      + GeneralFunctions.quotedName(it.name()))
              .orElse(null);
      case REGNAMESPACE ->
          SCHEMAS.entrySet().stream()
              .filter(each -> each.getValue() == oid)
              .map(Map.Entry::getKey)
              .findAny()
              .orElse(null);
      default -> type == PgType.REGROLE && oid == OWNER ? client.user() : null;
    };
  }

  static List<String> partsOf(String name) {
    return reader(name).dottedName();
  }

  private static TokenReader reader(String name) {
    if (name.length() > MAX_NAME_CHARS) {
      throw SqlErrors.pastLimit("length of a name", MAX_NAME_CHARS);
    }
    List<Tokens> statements = Tokenizer.statementsOf(name);
    if (statements.size() != 1) {
      throw SqlState.INVALID_TEXT.failure("'" + name + "' is not a name");
    }
    return statements.getFirst().readerAt(0);
  }

  String spell(Object value) {
    if (value instanceof List || value instanceof Map) {
      work.roomForText(Extent.of(value, work).chars());
    }
    String text = value instanceof String given ? given : TextValues.spell(value, client.zone());
    work.roomForText(text.length());
    work.steps(text.length() / Long.SIZE);
    return text;
  }

  /** Reads an array's text. */
  List<?> elementsOf(Object value) {
    String text = spell(value);
    work.roomForParts(StringUtils.countMatches(text, ',') + 1L);
    List<?> elements = (List<?>) TextValues.parse(text, PgType._TEXT, client.zone());
    elements.forEach(work::made);
    return elements;
  }

  /** It leaves out nulls. */
  String joined(List<?> values, String separator) {
    var text = new StringJoiner(separator);
    for (Object value : values) {
      if (value != null) {
        String part = spell(value);
        work.grow(part.length() + separator.length());
        text.add(part);
      }
    }
    work.roomForText(text.length());
    return text.toString();
  }

  String json(@Nullable Object value) {
    work.roomForText(Extent.of(value, work).chars());
    return Mappers.JSON.writeValueAsString(value);
  }

  Matcher matcher(String regex, boolean anyCase, String text) {
    if (patterns.size() >= KEPT_PATTERNS) {
      patterns.clear();
    }
    work.steps(regex.length() / Long.BYTES);
    return patterns
        .computeIfAbsent(
            (anyCase ? "(?siu)" : "(?s)") + regex,
            whole -> {
              work.hold(whole.length());
              return Pattern.compile(whole);
            })
        .matcher(work.watched(text));
  }
}
