package io.varve.router.postgres.catalog;

import static io.varve.router.postgres.types.PgType.BOOL;
import static io.varve.router.postgres.types.PgType.INT4;
import static io.varve.router.postgres.types.PgType.INT8;
import static io.varve.router.postgres.types.PgType.NAME;
import static io.varve.router.postgres.types.PgType.OID;
import static io.varve.router.postgres.types.PgType.REGCLASS;
import static io.varve.router.postgres.types.PgType.REGNAMESPACE;
import static io.varve.router.postgres.types.PgType.REGTYPE;
import static io.varve.router.postgres.types.PgType.TEXT;
import static io.varve.router.postgres.types.PgType._NAME;

import io.varve.router.postgres.catalog.Functions.Arguments;
import io.varve.router.postgres.catalog.Functions.Definition;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that tell of the server, the session and the catalog's objects. */
final class SessionFunctions {
  private SessionFunctions() {}

  static void define(Functions all) {
    all.add("version", TEXT, in -> "PostgreSQL " + in.catalog().client.setting("server_version"));
    all.add("current_database current_catalog", NAME, in -> in.catalog().client.database());
    all.add(
        "current_user current_role session_user user pg_get_userbyid",
        NAME,
        in -> in.catalog().client.user());
    all.add("current_schema", NAME, _ -> Catalog.PUBLIC);
    all.add(
        "current_schemas",
        _NAME,
        in ->
            in.present(0).equals(true)
                ? List.of(Catalog.SYSTEM, Catalog.PUBLIC)
                : List.of(Catalog.PUBLIC));
    all.add("current_setting", TEXT, SessionFunctions::setting);
    all.add(
        "set_config",
        TEXT,
        in -> in.catalog().client.set(in.text(0), in.text(1), in.present(2).equals(true)));
    all.add("pg_backend_pid", INT4, in -> (long) in.catalog().client.processId());
    all.add("pg_encoding_to_char getdatabaseencoding pg_client_encoding", NAME, _ -> "UTF8");
    all.add("pg_my_temp_schema", OID, _ -> 0L);
    all.add(
        "pg_is_in_recovery pg_is_other_temp_schema pg_relation_is_publishable", BOOL, _ -> false);
    all.add(
        "pg_type_is_visible pg_function_is_visible pg_collation_is_visible pg_has_role",
        BOOL,
        _ -> true);
    all.add("pg_table_is_visible", BOOL, in -> in.catalog().isVisible(in.whole(0)));
    all.add(
        "has_table_privilege has_column_privilege has_any_column_privilege has_schema_privilege has_database_privilege",
        BOOL,
        SessionFunctions::hasPrivilege);
    all.add("format_type", new Definition(_ -> TEXT, false, SessionFunctions::typeName));
    all.add("to_regclass", REGCLASS, in -> in.catalog().findNamed(REGCLASS, in.text(0)));
    all.add("to_regtype", REGTYPE, in -> in.catalog().findNamed(REGTYPE, in.text(0)));
    all.add(
        "to_regnamespace", REGNAMESPACE, in -> in.catalog().findNamed(REGNAMESPACE, in.text(0)));
    all.add("pg_get_viewdef", TEXT, SessionFunctions::viewText);
    all.add("pg_tablespace_location", TEXT, _ -> "");
    all.add("pg_size_pretty", TEXT, in -> in.text(0) + " bytes");
    all.add(
        "pg_table_size pg_relation_size pg_total_relation_size pg_indexes_size pg_database_size",
        INT8,
        _ -> null);
    all.add(
        """
        obj_description col_description shobj_description pg_get_expr pg_get_indexdef
        pg_get_constraintdef pg_get_serial_sequence pg_get_partkeydef inet_server_addr inet_client_addr\
        """,
        TEXT,
        _ -> null);
  }

  private static @Nullable String setting(Arguments in) {
    boolean mayLack = in.count() > 1 && in.present(1).equals(true);
    return mayLack
            && !in.catalog().client.settings().containsKey(in.text(0).toLowerCase(Locale.ROOT))
        ? null
        : in.catalog().client.setting(in.text(0));
  }

  /** The catalog holds only what the client may read. */
  private static boolean hasPrivilege(Arguments in) {
    String wanted = in.text(in.count() - 1).toLowerCase(Locale.ROOT);
    return Stream.of("select", "usage", "connect").anyMatch(wanted::contains);
  }

  private static @Nullable String typeName(Arguments in) {
    if (in.get(0) == null) {
      return null;
    }
    PgType type = PgType.withOid(in.whole(0));
    return type == null
        ? "???"
        : new Field("", type, in.get(1) == null ? -1 : in.small(1)).spelledType();
  }

  private static @Nullable String viewText(Arguments in) {
    Catalog.Entry view = in.catalog().withOid(in.catalog().named(REGCLASS, in.present(0)).oid());
    return view == null ? null : view.query();
  }
}
