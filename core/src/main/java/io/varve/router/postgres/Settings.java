package io.varve.router.postgres;

import io.varve.base.Version;
import io.varve.query.function.Times;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.freshness.Age;
import io.varve.router.postgres.catalog.Client;
import io.varve.router.postgres.dialect.Constants;
import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.postgres.types.TextValues;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.sql.QueryContext;
import io.varve.router.sql.SqlResult;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A session's settings, by their names in lower case. A key of the query context is {@code
 * varve.KEY}. A value that Varve would not honour is refused.
 */
final class Settings implements Client {
  static final String ISOLATION = "transaction_isolation";
  static final String READ_ONLY = "transaction_read_only";
  static final String ALLOW_PARTIAL = "varve.allowpartial";

  static final String REPORT = "varve.report";

  private static final String OWN = "varve.";
  private static final String ZONE = "timezone";
  private static final String TIMEOUT = "statement_timeout";
  private static final int MAX_SETTINGS = 100;
  private static final int MAX_CHARS = 256;

  private static final Map<String, String> FIXED =
      pairs(
          """
          server_version=15.0 (Varve %s)
          server_version_num=150000
          server_encoding=UTF8
          integer_datetimes=on
          is_superuser=off
          in_hot_standby=off
          max_identifier_length=255
          max_index_keys=32
          default_table_access_method=heap
          default_tablespace=
          block_size=8192
          max_connections=10000
          lc_collate=C
          lc_ctype=C\
          """
              .formatted(Version.CURRENT));

  private static final Map<String, String> DEFAULTS =
      pairs(
          """
          timezone=UTC
          statement_timeout=0
          client_encoding=UTF8
          datestyle=ISO, MDY
          standard_conforming_strings=on
          search_path=public
          default_transaction_isolation=read committed
          default_transaction_read_only=off
          varve.allowpartial=off
          varve.report=off
          application_name=
          intervalstyle=postgres
          extra_float_digits=1
          client_min_messages=notice
          bytea_output=hex
          lock_timeout=0
          idle_in_transaction_session_timeout=0
          work_mem=4MB
          jit=off\
          """);

  /** Those of which a client is told each change. */
  private static final Set<String> REPORTED =
      Token.words(
          """
          server_version server_encoding client_encoding application_name is_superuser DateStyle
          IntervalStyle TimeZone integer_datetimes standard_conforming_strings in_hot_standby
          default_transaction_read_only session_authorization\
          """);

  private static final Set<String> ISOLATIONS =
      Set.of("read uncommitted", "read committed", "repeatable read", "serializable");
  private static final Map<String, String> ZONES =
      ZoneId.getAvailableZoneIds().stream().collect(Collectors.toMap(Settings::lower, id -> id));
  private static final Map<String, String> CONTEXT_KEYS =
      QueryContext.KEYS.stream()
          .filter(key -> !key.equals("sqlTimeZone"))
          .collect(Collectors.toMap(key -> OWN + lower(key), key -> key));
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d\\d?");
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|min|h|)");
  private static final Pattern OPTION = Pattern.compile("(?:-c *|--)([^= ]+)=((?:\\\\.|\\S)*+)");

  /** What a transaction puts back if it is rolled back. */
  record State(Map<String, String> lasting, Map<String, String> local) {
    private State with(String key, @Nullable String value, boolean isLocal) {
      State next = new State(new HashMap<>(lasting), new HashMap<>(local));
      next.local.remove(key);
      (isLocal ? next.local : next.lasting).compute(key, (_, _) -> value);
      if (next.lasting.size() + next.local.size() > MAX_SETTINGS) {
        throw SqlErrors.pastLimit("number of settings", MAX_SETTINGS);
      }
      return next;
    }
  }

  private record Derived(State of, Map<String, String> all, ZoneId zone, QueryContext context) {}

  private final String user;
  private final String database;
  private final int processId;
  private final Map<String, String> initial;
  private final Map<String, String> told = new HashMap<>();
  private Derived now;
  private boolean untold = true;
  private long lastCommit;
  private Age lastAge = Age.UNKNOWN;

  Settings(Map<String, String> startup, int processId) {
    this.processId = processId;
    Map<String, String> given = new LinkedHashMap<>(startup);
    user = Objects.requireNonNullElse(given.remove("user"), "varve");
    database = Objects.requireNonNullElse(given.remove("database"), user);
    String options = Objects.requireNonNullElse(given.remove("options"), "");
    if (!OPTION.matcher(options).replaceAll("").isBlank()) {
      throw SqlState.INVALID_SETTING.failure("Give each of the options as -c name=value");
    }
    OPTION
        .matcher(options)
        .results()
        .forEach(it -> given.put(it.group(1), it.group(2).replaceAll("\\\\(.)", "$1")));
    State state = new State(Map.of(), Map.of());
    for (Map.Entry<String, String> each : given.entrySet()) {
      String key = keyOf(each.getKey());
      state = state.with(key, checked(key, each.getValue()), isOfTransaction(key));
    }
    now = derived(state);
    initial = state.lasting;
  }

  private static Map<String, String> pairs(String lines) {
    return lines
        .lines()
        .map(line -> line.split("=", -1))
        .collect(Collectors.toMap(it -> it[0], it -> it[1]));
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  private Derived derived(State state) {
    Map<String, String> all = new HashMap<>(DEFAULTS);
    Stream.of(FIXED, state.lasting, state.local).forEach(all::putAll);
    all.put("session_authorization", user);
    all.putIfAbsent(ISOLATION, all.get("default_" + ISOLATION));
    all.putIfAbsent(READ_ONLY, all.get("default_" + READ_ONLY));
    ZoneId zone = zoneOf(all.getOrDefault(ZONE, ""));
    Map<String, String> context = new HashMap<>();
    if (!zone.equals(ZoneOffset.UTC)) {
      context.put("sqlTimeZone", zone.getId());
    }
    if (state.lasting.containsKey(TIMEOUT) || state.local.containsKey(TIMEOUT)) {
      context.put("timeout", Long.toString(millisOf(all.getOrDefault(TIMEOUT, ""))));
    }
    CONTEXT_KEYS.forEach(
        (name, key) -> context.compute(key, (_, was) -> all.getOrDefault(name, was)));
    var derived = new Derived(state, all, zone, new QueryContext(context));
    derived.context.check();
    return derived;
  }

  /** As in Postgres, a bare number counts hours east, and any other offset counts them west. */
  private static ZoneId zoneOf(String name) {
    return Times.zone(
        HOURS.matcher(name).matches()
            ? "%+03d".formatted(Integer.parseInt(name))
            : Constants.zone(name));
  }

  private static long millisOf(String duration) {
    Matcher parts = DURATION.matcher(duration);
    if (!parts.matches()) {
      throw SqlState.INVALID_SETTING.failure(
          TIMEOUT + " must be milliseconds, or a time such as 30s");
    }
    return Long.parseLong(parts.group(1))
        * Map.of("s", 1_000, "min", 60_000, "h", 3_600_000).getOrDefault(parts.group(2), 1);
  }

  /** Its name without the underscores that may set apart the words of a context's key. */
  private static String keyOf(String name) {
    return lower(name).startsWith(OWN) ? lower(name).replace("_", "") : lower(name);
  }

  @Override
  public String set(String name, String given, boolean local) {
    String key = keyOf(name);
    String value = checked(key, given);
    restore(now.of.with(key, value, local || isOfTransaction(key)));
    return value;
  }

  private static boolean isOfTransaction(String key) {
    return key.equals(ISOLATION) || key.equals(READ_ONLY);
  }

  private static String checked(String key, String value) {
    requireSettable(key);
    if (key.length() > MAX_CHARS || value.length() > MAX_CHARS) {
      throw SqlErrors.pastLimit("length of a setting", MAX_CHARS);
    }
    String plain = lower(value).replace("'", "").replace("\"", "");
    return switch (key) {
      case ZONE -> ZONES.getOrDefault(plain, value);
      case "client_encoding" -> only(plain.matches("utf-?8|unicode|sql_ascii"), key, "UTF8");
      case "datestyle" -> only(plain.startsWith("iso"), key, "ISO, MDY");
      case "standard_conforming_strings" -> only(isOn(plain), key, "on");
      case "search_path" -> only(plain.matches("(.*[ ,])?public(,.*)?"), key, "public");
      case ISOLATION, "default_" + ISOLATION -> {
        var _ = only(ISOLATIONS.contains(plain), key, "an isolation level");
        yield plain;
      }
      case READ_ONLY, "default_" + READ_ONLY, ALLOW_PARTIAL, REPORT -> isOn(plain) ? "on" : "off";
      case "varve.live", "varve.refusemarked", "varve.fastpaths" -> Boolean.toString(isOn(plain));
      default -> value;
    };
  }

  /** As in Postgres, programs may keep their own settings under names with a dot. */
  private static void requireSettable(String key) {
    boolean foreign = key.contains(".") && !key.startsWith(OWN);
    if (!foreign
        && !DEFAULTS.containsKey(key)
        && !DEFAULTS.containsKey("default_" + key)
        && !CONTEXT_KEYS.containsKey(key)) {
      throw SqlState.NO_OBJECT.failure(
          "There is no setting %s that a session can change".formatted(key));
    }
  }

  private static String only(boolean fits, String key, String value) {
    if (!fits) {
      throw SqlState.INVALID_SETTING.failure("The setting %s can only be %s".formatted(key, value));
    }
    return value;
  }

  private static boolean isOn(String value) {
    return TextValues.parse(value, PgType.BOOL, ZoneOffset.UTC).equals(true);
  }

  /** Null stands for all. */
  void reset(@Nullable String name, boolean local) {
    if (name == null) {
      Map<String, String> modes = new HashMap<>(now.of.local);
      modes.keySet().retainAll(Set.of(ISOLATION, READ_ONLY));
      restore(new State(initial, modes));
    } else {
      String key = keyOf(name);
      requireSettable(key);
      restore(now.of.with(key, initial.getOrDefault(key, local ? DEFAULTS.get(key) : null), local));
    }
  }

  State state() {
    return now.of;
  }

  void restore(State state) {
    if (!state.equals(now.of)) {
      now = derived(state);
      untold = true;
    }
  }

  void dropLocals() {
    if (!now.of.local.isEmpty()) {
      restore(new State(now.of.lasting, Map.of()));
    }
  }

  /** Tells of the settings that have changed since the last call. */
  void tellChanges(BiConsumer<String, String> client) {
    if (untold) {
      untold = false;
      for (String name : REPORTED) {
        String value = setting(name);
        if (!value.equals(told.put(name, value))) {
          client.accept(name, value);
        }
      }
    }
  }

  /** Keeps what HTTP would send in headers, for {@code SHOW}. */
  void noteAnswer(SqlResult result) {
    lastCommit = result.commit();
    lastAge = result.age();
  }

  QueryContext context() {
    return now.context;
  }

  /** Whether the queries of a transaction all read one commit. */
  boolean repeatsReads() {
    return !now.all.getOrDefault(ISOLATION, "").startsWith("read ");
  }

  /** Whether an answer meets the session's {@code minCommit} and {@code maxAgeMillis}. */
  boolean isRecentEnough(SqlResult answer) {
    QueryOptions asked = now.context.options(Session.DONE);
    Duration maxAge = asked.maxAge();
    return answer.commit() >= asked.minCommit()
        && (maxAge == null || answer.age().millis() <= maxAge.toMillis());
  }

  /** Whether the session itself says which commit its queries read. */
  boolean readsThePast() {
    return now.all.containsKey("varve.snapshot") || now.all.containsKey("varve.replace");
  }

  boolean isSet(String flag) {
    return "on".equals(now.all.get(flag));
  }

  @Override
  public String setting(String name) {
    String key = keyOf(name);
    String value =
        switch (key) {
          case "varve.commit" -> Long.toString(lastCommit);
          case "varve.age" -> lastAge.spelled();
          default -> now.all.getOrDefault(key, CONTEXT_KEYS.containsKey(key) ? "" : null);
        };
    if (value == null) {
      throw SqlState.NO_OBJECT.failure("There is no setting " + name);
    }
    return value;
  }

  @Override
  public Map<String, String> settings() {
    return new TreeMap<>(now.all);
  }

  @Override
  public ZoneId zone() {
    return now.zone;
  }

  @Override
  public String user() {
    return user;
  }

  @Override
  public String database() {
    return database;
  }

  @Override
  public int processId() {
    return processId;
  }
}
