package io.varve.query.sql.parse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that defines, fills or shows a table or a view. Its queries are the user's text. */
public sealed interface Ddl {

  /** One that changes something. */
  sealed interface Change extends Ddl {}

  /** One that only shows definitions. */
  sealed interface Show extends Ddl {}

  /** What a CREATE does if the name is taken. */
  enum IfTaken {
    FAIL,
    KEEP,
    REPLACE
  }

  /** Each part is as in a table's definition. */
  record Field(String name, String type, boolean required, @Nullable String field) {}

  /**
   * It has either columns or a query.
   *
   * @param options the values in WITH, as written
   */
  record CreateTable(
      String name,
      IfTaken ifTaken,
      List<Field> columns,
      @Nullable String granularity,
      List<String> clusterBy,
      List<String> unique,
      List<String> key,
      Map<String, String> options,
      @Nullable String query)
      implements Change {}

  record CreateView(String name, IfTaken ifTaken, List<String> columns, String query)
      implements Change {}

  record Drop(String name, boolean view, boolean ifExists) implements Change {}

  record AddColumns(String table, List<Field> columns, boolean ifAbsent) implements Change {}

  /** Exactly one of the first three names a column. */
  record Step(
      @Nullable String rename,
      @Nullable String drop,
      @Nullable String widen,
      @Nullable String to) {}

  record AlterColumns(String table, List<Step> steps) implements Change {}

  /** With {@code swap}, the table named {@code to} takes this one's name. */
  record Rename(String table, String to, boolean swap) implements Change {}

  /** {@code rows} is a query or, if {@code values} is set, a VALUES. No columns stands for all. */
  record Insert(String table, List<String> columns, String rows, boolean values)
      implements Change {}

  record ShowTables(boolean onlyViews) implements Show {}

  record ShowView(String name) implements Show {}

  record Describe(String name) implements Show {}
}
