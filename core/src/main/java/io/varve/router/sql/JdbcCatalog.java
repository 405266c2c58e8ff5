package io.varve.router.sql;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.apache.calcite.avatica.Meta.Pat;
import org.jspecify.annotations.Nullable;

/** The SQL behind {@link java.sql.DatabaseMetaData}, with the columns that JDBC prescribes. */
final class JdbcCatalog {
  static final String CATALOGS =
      "SELECT DISTINCT CATALOG_NAME AS TABLE_CAT FROM INFORMATION_SCHEMA.SCHEMATA";
  static final String TABLE_TYPES =
      "SELECT DISTINCT TABLE_TYPE FROM INFORMATION_SCHEMA.TABLES ORDER BY 1";

  private JdbcCatalog() {}

  static String schemas(Pat schema) {
    return """
    SELECT SCHEMA_NAME AS TABLE_SCHEM, CATALOG_NAME AS TABLE_CATALOG
    FROM INFORMATION_SCHEMA.SCHEMATA WHERE %s ORDER BY 1
    """
        .formatted(like("SCHEMA_NAME", schema));
  }

  static String tables(Pat schema, Pat table, @Nullable List<String> types) {
    String ofTypes =
        types == null
            ? "TRUE"
            : types.stream()
                .map(type -> ", " + quoted(type))
                .collect(joining("", "TABLE_TYPE IN (NULL", ")"));
    return """
    SELECT TABLE_CATALOG AS TABLE_CAT, TABLE_SCHEMA AS TABLE_SCHEM, TABLE_NAME, TABLE_TYPE,
      NULL AS REMARKS, NULL AS TYPE_CAT, NULL AS TYPE_SCHEM, NULL AS TYPE_NAME,
      NULL AS SELF_REFERENCING_COL_NAME, NULL AS REF_GENERATION
    FROM INFORMATION_SCHEMA.TABLES WHERE %s AND %s AND %s ORDER BY 4, 2, 3
    """
        .formatted(like("TABLE_SCHEMA", schema), like("TABLE_NAME", table), ofTypes);
  }

  static String columns(Pat schema, Pat table, Pat column) {
    return """
    SELECT TABLE_CATALOG AS TABLE_CAT, TABLE_SCHEMA AS TABLE_SCHEM, TABLE_NAME, COLUMN_NAME,
      JDBC_TYPE AS DATA_TYPE, DATA_TYPE AS TYPE_NAME, -1 AS COLUMN_SIZE, -1 AS BUFFER_LENGTH,
      -1 AS DECIMAL_DIGITS, 10 AS NUM_PREC_RADIX, CAST(IS_NULLABLE = 'YES' AS BIGINT) AS NULLABLE,
      NULL AS REMARKS, NULL AS COLUMN_DEF, -1 AS SQL_DATA_TYPE, -1 AS SQL_DATETIME_SUB,
      -1 AS CHAR_OCTET_LENGTH, ORDINAL_POSITION, IS_NULLABLE, NULL AS "SCOPE_CATALOG",
      NULL AS "SCOPE_SCHEMA", NULL AS SCOPE_TABLE, -1 AS SOURCE_DATA_TYPE,
      'NO' AS IS_AUTOINCREMENT, 'NO' AS IS_GENERATEDCOLUMN
    FROM INFORMATION_SCHEMA.COLUMNS WHERE %s AND %s AND %s ORDER BY 2, 3, ORDINAL_POSITION
    """
        .formatted(
            like("TABLE_SCHEMA", schema), like("TABLE_NAME", table), like("COLUMN_NAME", column));
  }

  private static String like(String column, Pat pattern) {
    return pattern.s == null ? "TRUE" : column + " LIKE " + quoted(pattern.s) + " ESCAPE '\\'";
  }

  private static String quoted(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
