package io.varve.router.postgres.catalog;

import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.Named;
import io.varve.router.postgres.types.PgType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fills one system relation. Those for things that Varve lacks, such as indexes, stay empty. */
final class CatalogRows {
  private static final long HEAP = 2;
  private static final long UTF8 = 6;
  private static final long DEFAULT_COLLATION = 100;
  private static final long DEFAULT_TABLESPACE = 1_663;
  private static final long DATABASE = 16_383;

  private final Catalog catalog;
  private final String user;
  private final String database;
  private final Catalog.Entry relation;
  private final Map<String, Integer> places = new HashMap<>();
  private final @Nullable Object[] blank;
  private final List<@Nullable Object[]> rows = new ArrayList<>();

  CatalogRows(Catalog catalog, Catalog.Entry relation) {
    this.catalog = catalog;
    this.user = catalog.client.user();
    this.database = catalog.client.database();
    this.relation = relation;
    this.blank = new Object[relation.fields().size()];
    for (Field field : relation.fields()) {
      boolean required = relation.required().contains(field.name()) || field.type() == PgType.BOOL;
      blank[places.size()] = required ? zeroOf(field.type()) : null;
      places.put(field.name(), places.size());
    }
  }

  private static Object zeroOf(PgType type) {
    return switch (type.kind) {
      case TRUTH -> false;
      case WHOLE -> 0L;
      case REAL -> 0.0;
      case NAMED -> new Named(0, "-");
      case ARRAY -> List.of();
      default -> "";
    };
  }

  private CatalogRows row() {
    catalog.work.hold(blank.length / 4);
    rows.add(blank.clone());
    return this;
  }

  /** Sets a cell of the last row. */
  private CatalogRows with(String column, @Nullable Object value) {
    rows.getLast()[Objects.requireNonNull(places.get(column), column)] =
        value instanceof Integer small ? Long.valueOf(small) : value;
    return this;
  }

  List<@Nullable Object[]> all() {
    switch (relation.name()) {
      case "pg_namespace" ->
          Catalog.SCHEMAS.forEach((name, oid) ->
              row().with("oid", oid).with("nspname", name).with("nspowner", Catalog.OWNER));
      case "pg_class" -> catalog.entries().forEach(this::relation);
      case "pg_attribute" -> forEachColumn(this::attribute);
      case "pg_type" -> Stream.of(PgType.values()).forEach(this::type);
      case "pg_tables" ->
          catalog
              .entries()
              .filter(table -> !table.view())
              .forEach(table ->
                  row()
                      .with("schemaname", table.schema())
                      .with("tablename", table.name())
                      .with("tableowner", user));
      case "pg_views" ->
          catalog
              .entries()
              .filter(Catalog.Entry::view)
              .forEach(view ->
                  row()
                      .with("schemaname", view.schema())
                      .with("viewname", view.name())
                      .with("viewowner", user)
                      .with("definition", view.query()));
      case "pg_database" -> database();
      case "pg_roles" ->
          row()
              .with("oid", Catalog.OWNER)
              .with("rolname", user)
              .with("rolcanlogin", true)
              .with("rolinherit", true)
              .with("rolconnlimit", -1);
      case "pg_user" -> row().with("usesysid", Catalog.OWNER).with("usename", user);
      case "pg_am" -> row().with("oid", HEAP).with("amname", "heap").with("amtype", "t");
      case "pg_tablespace" ->
          row()
              .with("oid", DEFAULT_TABLESPACE)
              .with("spcname", "pg_default")
              .with("spcowner", Catalog.OWNER);
      case "pg_collation" ->
          row()
              .with("oid", DEFAULT_COLLATION)
              .with("collname", "default")
              .with("collnamespace", Catalog.SCHEMAS.get(Catalog.SYSTEM));
      case "pg_settings" ->
          catalog
              .client
              .settings()
              .forEach((name, value) ->
                  row().with("name", name).with("setting", value).with("vartype", "string"));
      case "pg_timezone_names" ->
          new TreeSet<>(ZoneId.getAvailableZoneIds()).forEach(zone -> row().with("name", zone));
      case "schemata" ->
          Catalog.SCHEMAS
              .keySet()
              .forEach(name ->
                  row()
                      .with("catalog_name", database)
                      .with("schema_name", name)
                      .with("schema_owner", user));
      case "tables" ->
          catalog
              .entries()
              .forEach(table ->
                  rowOf(table)
                      .with("table_type", table.view() ? "VIEW" : "BASE TABLE")
                      .with("is_typed", "NO"));
      case "views" ->
          catalog
              .entries()
              .filter(Catalog.Entry::view)
              .forEach(view ->
                  rowOf(view).with("view_definition", view.query()).with("is_updatable", "NO"));
      case "columns" -> forEachColumn(this::column);
      default -> {}
    }
    return rows;
  }

  private void forEachColumn(ObjIntConsumer<Catalog.Entry> action) {
    catalog
        .entries()
        .forEach(table ->
            IntStream.range(0, table.fields().size()).forEach(i -> action.accept(table, i)));
  }

  private void database() {
    row().with("oid", DATABASE).with("datname", database).with("datdba", Catalog.OWNER);
    with("encoding", UTF8)
        .with("datlocprovider", "c")
        .with("datcollate", "C")
        .with("datctype", "C");
    with("datallowconn", true).with("datconnlimit", -1).with("dattablespace", DEFAULT_TABLESPACE);
  }

  private void relation(Catalog.Entry table) {
    row().with("oid", table.oid()).with("relname", table.name()).with("relowner", Catalog.OWNER);
    with("relnamespace", Catalog.SCHEMAS.get(table.schema()))
        .with("relnatts", table.fields().size());
    with("relkind", table.view() ? "v" : "r").with("relam", table.view() ? 0 : HEAP);
    with("relpersistence", "p").with("relreplident", table.view() ? "n" : "d");
    with("reltuples", -1.0).with("relispopulated", true);
  }

  private void attribute(Catalog.Entry table, int index) {
    Field field = table.fields().get(index);
    PgType type = field.type();
    row().with("attrelid", table.oid()).with("attname", field.name()).with("attnum", index + 1);
    with("atttypid", type.oid).with("atttypmod", field.modifier()).with("attlen", type.length);
    with("attnotnull", table.required().contains(field.name())).with("attislocal", true);
    with("attndims", type.element == null ? 0 : 1).with("attcollation", collationOf(type));
    with("attstorage", storageOf(type)).with("attstattarget", -1);
  }

  private static long collationOf(PgType type) {
    return type == PgType.TEXT || type == PgType._TEXT || type == PgType.VARCHAR
        ? DEFAULT_COLLATION
        : 0;
  }

  private static String storageOf(PgType type) {
    return type == PgType.NUMERIC ? "m" : type.length < 0 ? "x" : "p";
  }

  private void type(PgType type) {
    String stem = type.element == null ? type.shortName() : "array_";
    row().with("oid", type.oid).with("typname", type.shortName()).with("typlen", type.length);
    with("typnamespace", Catalog.SCHEMAS.get(Catalog.SYSTEM)).with("typowner", Catalog.OWNER);
    with("typtype", type == PgType.UNKNOWN ? "p" : "b").with("typcategory", categoryOf(type));
    with("typelem", type.element == null ? 0 : type.element.oid);
    PgType array = type.array();
    with("typarray", array == null ? 0 : array.oid);
    with("typinput", Catalog.function(stem + "in"))
        .with("typoutput", Catalog.function(stem + "out"));
    with("typreceive", Catalog.function(stem + "recv"))
        .with("typsend", Catalog.function(stem + "send"));
    with("typisdefined", true).with("typdelim", ",").with("typtypmod", -1);
    with("typstorage", storageOf(type)).with("typcollation", collationOf(type));
  }

  private static String categoryOf(PgType type) {
    return switch (type.kind) {
      case TRUTH -> "B";
      case WHOLE, REAL, DECIMAL, NAMED -> "N";
      case TEXT -> "S";
      case TIME -> "D";
      case ARRAY -> "A";
      case OTHER -> "U";
    };
  }

  private CatalogRows rowOf(Catalog.Entry table) {
    return row()
        .with("table_catalog", database)
        .with("table_schema", table.schema())
        .with("table_name", table.name());
  }

  private void column(Catalog.Entry table, int index) {
    Field field = table.fields().get(index);
    PgType type = field.type();
    rowOf(table).with("column_name", field.name()).with("ordinal_position", index + 1);
    with("is_nullable", table.required().contains(field.name()) ? "NO" : "YES");
    with("data_type", type.element == null ? type.sqlName : "ARRAY");
    with("udt_catalog", database)
        .with("udt_schema", Catalog.SYSTEM)
        .with("udt_name", type.shortName());
    with("is_identity", "NO").with("is_generated", "NEVER").with("is_updatable", "NO");
    if (field.hasDigits()) {
      with("numeric_precision", field.precision()).with("numeric_scale", field.scale());
      with("numeric_precision_radix", 10);
    } else if (type == PgType.INT8) {
      with("numeric_precision", Long.SIZE)
          .with("numeric_scale", 0)
          .with("numeric_precision_radix", 2);
    } else if (type == PgType.FLOAT8) {
      with("numeric_precision", Double.PRECISION).with("numeric_precision_radix", 2);
    } else if (type == PgType.TIMESTAMPTZ) {
      with("datetime_precision", 3);
    }
  }
}
