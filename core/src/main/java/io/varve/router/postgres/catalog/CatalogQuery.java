package io.varve.router.postgres.catalog;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.dialect.Tokens;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.Rows;
import io.varve.router.postgres.types.SqlState;
import io.varve.router.sql.Listed;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A query on pg_catalog, on information_schema or on the session. Clients write these with the
 * whole of Postgres's grammar, so they are interpreted here, and not planned by Varve's binder.
 */
public final class CatalogQuery {
  /** Deeper trees than this gives could overflow a stack. */
  private static final int MAX_TOKENS = 20_000;

  private static final Set<String> BEFORE_TABLE = Token.words("from join , ( only");
  private static final Set<String> KEYWORD_FUNCTIONS =
      Token.words("current_catalog current_schema current_user current_role session_user user");

  private final Tokens tokens;

  public CatalogQuery(Tokens tokens) {
    this.tokens = tokens;
  }

  /** Whether a statement names anything that only the catalog has. */
  public static boolean takes(Tokens tokens) {
    boolean hasFrom = false;
    boolean asksSession = false;
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      Token before = tokens.get(at - 1);
      hasFrom |= token.is("from");
      if (token.kind() != Token.Kind.WORD && token.kind() != Token.Kind.QUOTED_NAME) {
        continue;
      }
      boolean called = tokens.get(at + 1).is("(");
      if (hasFrom && !called && isRelation(tokens, at)) {
        return true;
      }
      if (called
          && (token.text().startsWith("pg_") || Functions.OF_SESSION.find(token.text()) != null)) {
        return true;
      }
      asksSession |= token.isAny(KEYWORD_FUNCTIONS) && !before.is("as");
      PgType type = PgType.named(token.text());
      asksSession |= type != null && type.kind == PgType.Kind.NAMED;
    }
    return asksSession && !hasFrom;
  }

  private static boolean isRelation(Tokens tokens, int at) {
    String name = tokens.get(at).text();
    if (tokens.get(at - 1).is(".")) {
      String schema = tokens.get(at - 2).text();
      return schema.equals(Catalog.INFORMATION) || schema.equals(Catalog.SYSTEM);
    }
    return name.startsWith("pg_")
        && tokens.get(at - 1).isAny(BEFORE_TABLE)
        && SystemRelations.find(List.of(name)) != null;
  }

  /** The types of a query's parameters and columns. */
  public record Description(List<PgType> parameters, List<Field> fields) {}

  /** Gives each open parameter the type that its first use needs, or else text. */
  public Description describe(
      List<PgType> declared, List<Listed> tables, Client client, Limits limits) {
    List<PgType> types = new ArrayList<>(declared);
    var _ =
        run(
            declared,
            null,
            tables,
            client,
            limits,
            (type, index) ->
                types.set(index, types.get(index) == PgType.UNKNOWN ? type : types.get(index)));
    types.replaceAll(type -> type == PgType.UNKNOWN ? PgType.TEXT : type);
    return new Description(types, run(types, null, tables, client, limits, (_, _) -> {}).fields());
  }

  public Rows run(
      List<PgType> types,
      List<@Nullable Object> values,
      List<Listed> tables,
      Client client,
      Limits limits) {
    return run(types, values, tables, client, limits, (_, _) -> {});
  }

  /**
   * Without {@code values}, it gives only the columns, and computes nothing. {@code uses} hears of
   * each type that a parameter is converted to.
   */
  private Rows run(
      List<PgType> types,
      @Nullable List<@Nullable Object> values,
      List<Listed> tables,
      Client client,
      Limits limits,
      ObjIntConsumer<PgType> uses) {
    if (tokens.size() > MAX_TOKENS) {
      throw SqlErrors.pastLimit("number of tokens on the catalog", MAX_TOKENS);
    }
    var work = new Work(limits);
    var catalog = new Catalog(tables, client, work);
    List<Term> parameters = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      // Drivers declare any string as text, also where it names a number or an object.
      PgType type = types.get(i).kind == PgType.Kind.TEXT ? PgType.UNKNOWN : types.get(i);
      parameters.add(
          Term.constant(values == null ? null : Values.cast(values.get(i), type, catalog), type));
    }
    try {
      var compiler = new QueryCompiler(catalog, parameters, uses);
      Relation result = compiler.subquery(QueryParser.parse(tokens), new Scope(null));
      List<Field> fields =
          result.fields().stream()
              .map(field ->
                  field.type() == PgType.UNKNOWN ? new Field(field.name(), PgType.TEXT) : field)
              .toList();
      List<@Nullable Object[]> rows = values == null ? List.of() : compiler.rowsAs(fields, result);
      return new Rows.Plain(fields, rows, work.bytesOf(rows));
    } catch (StackOverflowError tooDeep) {
      throw SqlErrors.invalid("The query on the catalog is nested too deeply");
    } catch (ArithmeticException failure) {
      throw new VarveException(ErrorCode.ARITHMETIC, String.valueOf(failure.getMessage()));
    } catch (ClassCastException
        | IndexOutOfBoundsException
        | NoSuchElementException
        | IllegalArgumentException misfit) {
      // Functions check their arguments only by using them.
      throw SqlState.NO_FUNCTION.failure(
          "A function or an operator was given arguments that it does not take");
    }
  }
}
