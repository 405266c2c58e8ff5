package io.varve.router.postgres.dialect;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement, read far enough to tell who carries it out. */
public sealed interface Command {
  record Empty() implements Command {}

  /** One that gives rows of tables or of the catalog. */
  record Query(Tokens tokens) implements Command {}

  /** One that writes. {@code tag} names it in the reply. */
  record Change(Tokens tokens, String tag) implements Command {}

  /** {@code modes} holds the settings {@code transaction_isolation} and the like. */
  record Begin(String tag, Map<String, String> modes) implements Command {}

  record End(boolean commits) implements Command {}

  record Savepoint(String name) implements Command {}

  record Release(String savepoint) implements Command {}

  record RollBackTo(String savepoint) implements Command {}

  /** With {@code local}, the values last until the transaction ends. */
  record Assign(Map<String, String> values, boolean local) implements Command {}

  /** In this and the next three, a null name stands for all. */
  record Reset(@Nullable String setting, String tag, boolean local) implements Command {}

  record Show(@Nullable String setting) implements Command {}

  record Close(@Nullable String cursor) implements Command {}

  record Deallocate(@Nullable String statement) implements Command {}

  record Declare(String cursor, boolean binary, boolean held, Query query) implements Command {}

  /** With {@code moves}, the rows are passed over. */
  record Fetch(String cursor, int rows, boolean moves) implements Command {}

  record DiscardAll() implements Command {}

  /** One that has nothing to act on, such as UNLISTEN. */
  record Nothing(String tag) implements Command {}
}
