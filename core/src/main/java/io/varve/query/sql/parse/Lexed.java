package io.varve.query.sql.parse;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.plan.Value;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A statement split into its shape and its slots, which is all that a cached plan needs. */
public final class Lexed {
  /** For a token's value, and that value's copies in a plan and a request. */
  private static final int BYTES_A_TOKEN = 100;

  private static final Set<String> CLOCKS =
      Set.of("CURRENT_TIMESTAMP", "CURRENT_DATE", "LOCALTIMESTAMP", "NOW");

  /**
   * A statement without its values.
   *
   * @param text the SQL with each literal and parameter replaced by the number of its slot
   * @param kinds a letter for each slot: see {@link Lexer}
   * @param filters for a tenant, the text of its filter on each of its tables
   * @param wide whether its decimals may outgrow a long, which makes them slower
   * @param strictCasts as in its {@link SqlQuery}
   * @param postgres likewise
   */
  public record Shape(
      String text,
      String kinds,
      @Nullable Map<String, String> filters,
      boolean wide,
      boolean strictCasts,
      boolean postgres) {
    public int length() {
      return text.length()
          + (filters == null ? 0 : filters.values().stream().mapToInt(String::length).sum());
    }
  }

  public final SqlQuery query;
  public final Shape shape;

  /**
   * The literals and parameters in the order written, then those of filters, and last the current
   * time.
   */
  public final List<Value> slots;

  /** By table. */
  public final Map<String, Lexed> filters;

  /** The names that follow {@code AT SNAPSHOT}, sorted. */
  public final List<String> snapshots;

  final int tokens;
  private final @Nullable Tenant tenant;
  private final Limits limits;

  Lexed(
      SqlQuery query,
      Shape shape,
      List<Value> slots,
      int tokens,
      @Nullable Tenant tenant,
      Map<String, Lexed> filters,
      List<String> snapshots) {
    this(query, shape, slots, tokens, tenant, filters, snapshots, Limits.NONE);
  }

  private Lexed(
      SqlQuery query,
      Shape shape,
      List<Value> slots,
      int tokens,
      @Nullable Tenant tenant,
      Map<String, Lexed> filters,
      List<String> snapshots,
      Limits limits) {
    this.snapshots = snapshots;
    this.tokens = tokens;
    this.limits = limits;
    this.tenant = tenant;
    this.filters = filters;
    this.query = query;
    this.shape = shape;
    this.slots = slots;
  }

  public static Lexed of(SqlQuery query) {
    Lexer.requireShort(query.sql());
    return new Lexer(query).lex();
  }

  /** A query that can read only a tenant's tables and rows, if there is a tenant. */
  public static Lexed of(SqlQuery query, @Nullable Tenant tenant) {
    return of(query).limitedTo(tenant);
  }

  /** The same for one that has no tenant yet. */
  public Lexed limitedTo(@Nullable Tenant caller) {
    if (caller == null) {
      return this;
    }
    List<Value> all = new ArrayList<>(slots);
    Value now = all.removeLast();
    StringBuilder kinds = new StringBuilder(shape.kinds);
    Map<String, Lexed> lexed = new HashMap<>();
    Map<String, String> texts = new HashMap<>();
    new TreeMap<>(caller.tables())
        .forEach((table, condition) -> {
          Lexed filter = filter(table, condition, all.size());
          all.addAll(filter.slots.subList(0, filter.slots.size() - 1));
          kinds.append(filter.shape.kinds);
          lexed.put(table, filter);
          texts.put(table, filter.shape.text);
        });
    all.add(now);
    return new Lexed(
        query,
        new Shape(
            shape.text, kinds.toString(), texts, shape.wide, shape.strictCasts, shape.postgres),
        all,
        tokens,
        caller,
        lexed,
        snapshots);
  }

  private static Lexed filter(String table, String condition, int slotsBefore) {
    try {
      SqlQuery text = new SqlQuery(condition, List.of(), SqlQuery.DEFAULT_ZONE, 0);
      return new Lexer(text, slotsBefore).lex();
    } catch (VarveException malformed) {
      throw SqlErrors.unusableFilter(table, malformed);
    }
  }

  /** A view's query, whose slots follow so many others. */
  public static Lexed ofView(String sql, int slotsBefore) {
    return new Lexer(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0), slotsBefore).lex();
  }

  /** Planning keeps to this deadline and this memory, which is now charged for the tokens. */
  public Lexed within(Limits given) {
    given.memory().hold((long) BYTES_A_TOKEN * tokens);
    return new Lexed(query, shape, slots, tokens, tenant, filters, snapshots, given);
  }

  /** The same statement with the same answers, in which no decimal overflows. */
  public Lexed widened() {
    Shape wide =
        new Shape(shape.text, shape.kinds, shape.filters, true, shape.strictCasts, shape.postgres);
    return new Lexed(query, wide, slots, tokens, tenant, filters, snapshots, limits);
  }

  /**
   * Whether {@link #widened} may succeed where this one failed. A query is first tried with its
   * decimals in longs, since those nearly always do.
   */
  public boolean gainsFromWidening(VarveException failure) {
    return !shape.wide && failure.code() == ErrorCode.ARITHMETIC;
  }

  public Limits limits() {
    return limits;
  }

  public @Nullable Tenant tenant() {
    return tenant;
  }

  /**
   * A job's statement may list many ids, so only its tokens are bounded, and not its length. It is
   * {@link #widened}, as a job is not tried twice.
   */
  public static Lexed ofJob(SqlQuery query) {
    return new Lexer(query).lex().widened();
  }

  /** The same for a statement that differs only in its layout, and in the name of this table. */
  public long digestFor(String table) {
    List<Token> all = Token.of(shape.text);
    String words =
        all.stream()
            .map(token -> token.text().replace("\"", ""))
            .filter(word -> !word.equals(table) && !word.equals(";"))
            .collect(Collectors.joining(" "));
    boolean readsClock = all.stream().anyMatch(token -> token.isOneOf(CLOCKS));
    List<Value> values = readsClock ? slots : slots.subList(0, slots.size() - 1);
    return Digests.of(words.toLowerCase(Locale.ROOT), values.toString(), query.zone());
  }

  /** A statement with a question mark for each of its values. */
  public static String withoutValues(SqlQuery query) {
    return withMarks(new Lexer(query).asWritten().lex().shape.text());
  }

  /** A shape's text with a question mark for each slot. */
  public static String withMarks(String shape) {
    return shape.replaceAll("\\b[0-9]{4,}\\b", "?");
  }

  /** For each slot of the statement's own text, the parameter that fills it, or -1. */
  public IntList parametersBySlot() {
    Lexer lexer = new Lexer(query);
    var _ = lexer.lex();
    return lexer.sources;
  }

  /** How many question marks a statement holds. */
  public static int countParameters(String sql) {
    return Lexer.countParameters(sql);
  }
}
