package io.varve.router.postgres;

import io.varve.router.postgres.catalog.CatalogQuery;
import io.varve.router.postgres.dialect.ColumnNames;
import io.varve.router.postgres.dialect.Command;
import io.varve.router.postgres.dialect.ParameterTypes;
import io.varve.router.postgres.dialect.Tokens;
import io.varve.router.postgres.dialect.Translation;
import io.varve.router.postgres.dialect.Translator;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A statement that has been read, and can be run many times. */
final class Prepared {
  /** For a token, and its part of the translation. */
  private static final int BYTES_A_TOKEN = 100;

  final Command command;

  /** What it runs: one of these two, or neither if it concerns only the session. */
  final @Nullable OnTables onTables;

  final @Nullable CatalogQuery onCatalog;

  /** Those that the client left open are unknown, until it is first described or bound. */
  List<PgType> parameters;

  /** The columns that the client last heard of. It may read later results by them. */
  @Nullable List<Field> described;

  record OnTables(Translation translation, ColumnNames names) {}

  Prepared(Command command, List<PgType> declared) {
    this.command = command;
    Tokens tokens = tokens();
    boolean ofCatalog = !(command instanceof Command.Change) && CatalogQuery.takes(tokens);
    this.onCatalog = ofCatalog ? new CatalogQuery(tokens) : null;
    this.onTables =
        ofCatalog || tokens.size() == 0
            ? null
            : new OnTables(Translator.translate(tokens), new ColumnNames(tokens));
    this.parameters = completed(declared);
  }

  /** The same query on tables, for another client. */
  Prepared(Prepared read, List<PgType> declared) {
    this.command = read.command;
    this.onCatalog = null;
    this.onTables = Objects.requireNonNull(read.onTables);
    this.parameters = completed(declared);
  }

  private List<PgType> completed(List<PgType> declared) {
    List<PgType> all = new ArrayList<>(declared);
    all.addAll(
        Collections.nCopies(Math.max(0, tokens().parameters() - all.size()), PgType.UNKNOWN));
    return onTables == null ? all : ParameterTypes.withCasts(all, onTables.translation.slots());
  }

  /** Those of its query or its change, if it has one. */
  Tokens tokens() {
    return switch (command) {
      case Command.Query query -> query.tokens();
      case Command.Change change -> change.tokens();
      case Command.Declare declare -> declare.query().tokens();
      default -> new Tokens("", List.of());
    };
  }

  long bytes() {
    return (long) BYTES_A_TOKEN * (tokens().size() + 1) + (long) Long.BYTES * parameters.size();
  }
}
