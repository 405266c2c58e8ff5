package io.varve.router.postgres.catalog;

import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.types.PgType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions and operators of queries on the catalog. */
final class Functions {
  /**
   * A function's definition.
   *
   * @param type gives the result's type from those of the arguments
   * @param strict whether a null argument makes the result null
   */
  record Definition(Function<List<PgType>, PgType> type, boolean strict, Code code) {}

  interface Code {
    @Nullable Object of(Arguments arguments);
  }

  record Arguments(List<@Nullable Object> values, Catalog catalog) {
    int count() {
      return values.size();
    }

    @Nullable Object get(int index) {
      return values.get(index);
    }

    Object present(int index) {
      return Objects.requireNonNullElse(get(index), "");
    }

    String text(int index) {
      return catalog.spell(present(index));
    }

    String text(int index, String otherwise) {
      return index < count() ? text(index) : otherwise;
    }

    long whole(int index) {
      return Values.whole(get(index));
    }

    int small(int index) {
      return Math.clamp(whole(index), -Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    List<?> list(int index) {
      List<?> list =
          get(index) instanceof List<?> given ? given : catalog.elementsOf(present(index));
      catalog.work.steps(list.size());
      return list;
    }
  }

  private final Map<String, Definition> byName = new HashMap<>();

  /** Those that only a session or the catalog can answer. */
  static final Functions OF_SESSION = new Functions(SessionFunctions::define);

  static final Functions GENERAL = new Functions(GeneralFunctions::define);

  /** Each gives a list, of which a query takes one element for each row. */
  static final Functions OF_SETS = new Functions(GeneralFunctions::defineSets);

  private Functions(Consumer<Functions> definer) {
    definer.accept(this);
  }

  @Nullable Definition find(String name) {
    return byName.get(name);
  }

  /** {@code names} has spaces between synonyms. */
  void add(String names, PgType type, Code code) {
    add(names, new Definition(_ -> type, true, code));
  }

  void add(String names, Definition definition) {
    Token.words(names).forEach(name -> byName.put(name, definition));
  }
}
