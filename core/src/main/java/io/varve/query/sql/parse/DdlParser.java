package io.varve.query.sql.parse;

import static java.util.regex.Pattern.CASE_INSENSITIVE;
import static java.util.regex.Pattern.DOTALL;

import io.varve.base.VarveException;
import io.varve.query.plan.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Parses a {@link Ddl} from a statement's shape, by recursive descent. */
public final class DdlParser {
  private static final Pattern BEGINNING =
      Pattern.compile(
          "(?>\\s++|--[^\\n\\r]*+|/\\*.*?\\*/)*+(?:CREATE|ALTER|DROP|INSERT|SHOW|DESC(?:RIBE)?)\\b",
          CASE_INSENSITIVE | DOTALL);

  private static final Pattern TOKEN =
      Pattern.compile("(?:\"[^\"]*+\")++|'\\d++'|[\\p{L}\\p{N}_$]++|\\S");

  private static final Map<String, String> TYPES =
      Map.ofEntries(
          Map.entry("BIGINT", "long"),
          Map.entry("INTEGER", "long"),
          Map.entry("INT", "long"),
          Map.entry("SMALLINT", "long"),
          Map.entry("TINYINT", "long"),
          Map.entry("LONG", "long"),
          Map.entry("DOUBLE", "double"),
          Map.entry("FLOAT", "double"),
          Map.entry("REAL", "double"),
          Map.entry("VARCHAR", "string"),
          Map.entry("TEXT", "string"),
          Map.entry("STRING", "string"),
          Map.entry("BOOLEAN", "boolean"),
          Map.entry("TIMESTAMP", "timestamp"),
          Map.entry("INT2", "long"),
          Map.entry("INT4", "long"),
          Map.entry("INT8", "long"),
          Map.entry("FLOAT4", "double"),
          Map.entry("FLOAT8", "double"),
          Map.entry("CHAR", "string"),
          Map.entry("BOOL", "boolean"),
          Map.entry("TIMESTAMPTZ", "timestamp"),
          Map.entry("JSON", "json"));

  private final Lexed lexed;
  private final List<MatchResult> tokens;
  private int next;

  private DdlParser(Lexed lexed) {
    this.lexed = lexed;
    this.tokens = TOKEN.matcher(lexed.shape.text()).results().toList();
  }

  /** Whether a statement is for {@link #parse}. It looks at the first word alone. */
  public static boolean takes(String sql) {
    return !sql.regionMatches(true, 0, "SELECT", 0, "SELECT".length())
        && BEGINNING.matcher(sql).lookingAt();
  }

  public static Ddl parse(SqlQuery query) {
    DdlParser parser = new DdlParser(Lexed.ofJob(query));
    Ddl statement = parser.statement();
    if (parser.next < parser.tokens.size()) {
      throw parser.expected("the end of the statement");
    }
    return statement;
  }

  private Ddl statement() {
    if (take("CREATE")) {
      return create();
    }
    if (take("DROP")) {
      boolean view = take("VIEW");
      if (!view && !take("TABLE")) {
        throw expected("TABLE or VIEW");
      }
      boolean ifExists = take("IF", "EXISTS");
      return new Ddl.Drop(tableName(), view, ifExists);
    }
    if (take("ALTER")) {
      require("TABLE");
      return alter(tableName());
    }
    if (take("INSERT")) {
      require("INTO");
      return insert(tableName());
    }
    if (take("SHOW")) {
      return show();
    }
    next++; // DESCRIBE or DESC.
    take("TABLE");
    return new Ddl.Describe(tableName());
  }

  private Ddl show() {
    if (take("TABLES")) {
      return new Ddl.ShowTables(false);
    }
    if (take("VIEWS")) {
      return new Ddl.ShowTables(true);
    }
    if (take("COLUMNS", "FROM")) {
      return new Ddl.Describe(tableName());
    }
    if (take("CREATE", "VIEW")) {
      return new Ddl.ShowView(tableName());
    }
    throw expected("TABLES, VIEWS, COLUMNS FROM or CREATE VIEW");
  }

  private Ddl create() {
    boolean replaces = take("OR", "REPLACE");
    boolean view = take("VIEW");
    if (!view && (replaces || !take("TABLE"))) {
      throw expected(
          replaces ? "VIEW. To replace a table, fill another and SWAP them" : "TABLE or VIEW");
    }
    Ddl.IfTaken ifTaken =
        replaces
            ? Ddl.IfTaken.REPLACE
            : take("IF", "NOT", "EXISTS") ? Ddl.IfTaken.KEEP : Ddl.IfTaken.FAIL;
    String name = tableName();
    if (!view) {
      return table(name, ifTaken);
    }
    List<String> columns = at("(") ? names() : List.of();
    require("AS");
    return new Ddl.CreateView(name, ifTaken, columns, rest());
  }

  private Ddl table(String name, Ddl.IfTaken ifTaken) {
    List<Ddl.Field> columns = new ArrayList<>();
    List<List<String>> keys = new ArrayList<>();
    if (take("(")) {
      do {
        if (take("PRIMARY", "KEY")) {
          keys.add(names());
        } else {
          columns.add(field());
          if (take("PRIMARY", "KEY")) {
            keys.add(List.of(columns.getLast().name()));
          }
        }
      } while (take(","));
      require(")");
    }
    if (take("PRIMARY", "KEY")) {
      keys.add(names());
    }
    if (keys.size() > 1) {
      throw SqlErrors.invalid("A table has one key: for several columns, write PRIMARY KEY (a, b)");
    }
    String granularity = take("PARTITIONED", "BY") ? name() : null;
    List<String> clusterBy = take("CLUSTERED", "BY") ? names() : List.of();
    List<String> unique = take("UNIQUE") ? names() : List.of();
    Map<String, String> options = take("WITH") ? options() : Map.of();
    if (columns.isEmpty() && !take("AS")) {
      throw expected("a list of columns, or AS and a query");
    }
    return new Ddl.CreateTable(
        name,
        ifTaken,
        columns,
        granularity,
        clusterBy,
        unique,
        keys.isEmpty() ? List.of() : keys.getFirst(),
        options,
        columns.isEmpty() ? rest() : null);
  }

  private Map<String, String> options() {
    Map<String, String> options = new LinkedHashMap<>();
    require("(");
    do {
      String key = name();
      require("=");
      if (options.put(key, text()) != null) {
        throw SqlErrors.invalid("WITH gives " + key + " twice");
      }
    } while (take(","));
    require(")");
    return options;
  }

  private Ddl alter(String table) {
    if (take("RENAME", "TO")) {
      return new Ddl.Rename(table, tableName(), false);
    }
    if (take("SWAP", "WITH")) {
      return new Ddl.Rename(table, tableName(), true);
    }
    if (!at("ADD")) {
      return new Ddl.AlterColumns(table, listOf(this::step));
    }
    boolean ifAbsent = at("ADD", "IF", "NOT") || at("ADD", "COLUMN", "IF", "NOT");
    return new Ddl.AddColumns(table, listOf(() -> added(ifAbsent)), ifAbsent);
  }

  private Ddl.Field added(boolean ifAbsent) {
    if (!take("ADD")) {
      throw expected("ADD, since a statement that adds columns changes no others");
    }
    take("COLUMN");
    if (ifAbsent) {
      require("IF", "NOT", "EXISTS");
    }
    return field();
  }

  private Ddl.Step step() {
    if (take("RENAME")) {
      String column = column();
      require("TO");
      return new Ddl.Step(column, null, null, name());
    }
    if (take("DROP")) {
      return new Ddl.Step(null, column(), null, null);
    }
    if (!take("ALTER")) {
      throw expected("RENAME, DROP or ALTER of a column, or else only ADD, RENAME TO or SWAP WITH");
    }
    String column = column();
    take("SET", "DATA");
    require("TYPE");
    return new Ddl.Step(null, null, column, type());
  }

  private String column() {
    take("COLUMN");
    return name();
  }

  private Ddl insert(String table) {
    boolean listed = at("(") && !at("(", "SELECT") && !at("(", "WITH") && !at("(", "(");
    List<String> columns = listed ? names() : List.of();
    boolean values = at("VALUES");
    if (!values && !at("SELECT") && !at("WITH") && !at("(")) {
      throw expected("VALUES or a query");
    }
    return new Ddl.Insert(table, columns, rest(), values);
  }

  private Ddl.Field field() {
    return new Ddl.Field(name(), type(), take("NOT", "NULL"), take("FIELD") ? text() : null);
  }

  private String type() {
    if (take("DECIMAL") || take("NUMERIC")) {
      if (!take("(")) {
        throw expected("a precision and a scale, as in DECIMAL(18, 2)");
      }
      String digits = String.join(",", listOf(this::number));
      require(")");
      return "decimal(" + digits + ")";
    }
    String type = TYPES.get(peek().toUpperCase(Locale.ROOT));
    if (type == null) {
      throw expected("a type: BIGINT, DOUBLE, DECIMAL(p, s), VARCHAR, BOOLEAN, TIMESTAMP or JSON");
    }
    next++;
    if (type.equals("double")) {
      take("PRECISION");
    }
    if (type.equals("string") && take("(")) {
      number(); // Text has no length of its own.
      require(")");
    }
    return take("ARRAY") || take("[", "]") ? type + "[]" : type;
  }

  private String number() {
    if (!peek().matches("[0-9]+")
        || lexed.shape.kinds().charAt(Integer.parseInt(peek()) - Lexer.FIRST_SLOT)
            != Lexer.WRITTEN_INTEGER) {
      throw expected("a whole number");
    }
    return Long.toString(value().bits());
  }

  private String text() {
    if (!peek().startsWith("'")) {
      throw expected("a value in single quotes");
    }
    return Objects.requireNonNull(value().text());
  }

  private Value value() {
    String slot = tokens.get(next++).group().replace("'", "");
    return lexed.slots.get(Integer.parseInt(slot) - Lexer.FIRST_SLOT);
  }

  /** With or without parentheses. */
  private List<String> names() {
    boolean enclosed = take("(");
    List<String> names = listOf(this::name);
    if (enclosed) {
      require(")");
    }
    return names;
  }

  private <T> List<T> listOf(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (take(","));
    return items;
  }

  /** JDBC tools put the schema before it, and perhaps the catalog. Both are called druid. */
  private String tableName() {
    String name = name();
    for (int skipped = 0; skipped < 2 && name.equals("druid") && take("."); skipped++) {
      name = name();
    }
    if (at(".")) {
      throw expected("no other schema than druid. Put a name with a dot in double quotes");
    }
    return name;
  }

  private String name() {
    String token = peek();
    if (token.startsWith("\"")) {
      next++;
      return token.substring(1, token.length() - 1).replace("\"\"", "\"");
    }
    if (!token.matches("[\\p{L}_$].*")) {
      throw expected("a name");
    }
    next++;
    return token;
  }

  /** The user's text from here on. */
  private String rest() {
    if (next == tokens.size()) {
      throw expected("a query");
    }
    String text = lexed.query.sql().substring(offset()).strip();
    next = tokens.size();
    return text;
  }

  private String peek() {
    return next < tokens.size() ? tokens.get(next).group() : "";
  }

  private boolean at(String... words) {
    return next + words.length <= tokens.size()
        && IntStream.range(0, words.length)
            .allMatch(i -> tokens.get(next + i).group().equalsIgnoreCase(words[i]));
  }

  private boolean take(String... words) {
    boolean found = at(words);
    next += found ? words.length : 0;
    return found;
  }

  private void require(String... words) {
    if (!take(words)) {
      throw expected(String.join(" ", words));
    }
  }

  private int offset() {
    return next < tokens.size()
        ? new Lexer(lexed.query).originalOffset(tokens.get(next).start())
        : lexed.query.sql().length();
  }

  private VarveException expected(String what) {
    return SqlErrors.syntax(lexed.query.sql(), offset(), "expected " + what);
  }
}
