package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.catalog.Functions.Definition;
import io.varve.router.postgres.catalog.Syntax.Aggregate;
import io.varve.router.postgres.catalog.Syntax.Call;
import io.varve.router.postgres.catalog.Syntax.Case;
import io.varve.router.postgres.catalog.Syntax.Cast;
import io.varve.router.postgres.catalog.Syntax.Expr;
import io.varve.router.postgres.catalog.Syntax.Literal;
import io.varve.router.postgres.catalog.Syntax.Name;
import io.varve.router.postgres.catalog.Syntax.Parameter;
import io.varve.router.postgres.catalog.Syntax.Quantified;
import io.varve.router.postgres.catalog.Syntax.Query;
import io.varve.router.postgres.catalog.Syntax.Star;
import io.varve.router.postgres.catalog.Syntax.Subquery;
import io.varve.router.postgres.catalog.Syntax.Use;
import io.varve.router.postgres.catalog.Syntax.Windowed;
import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.dialect.TokenReader;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the expressions of one clause into {@link Term}s.
 *
 * @param selection what takes its aggregates, windows and sets, or null where none may stand
 */
record TermCompiler(QueryCompiler queries, Scope scope, @Nullable Selection selection) {
  /** The operators whose operands take each other's type, if they have none. */
  private static final Set<String> SYMMETRIC =
      Token.words("= <> < <= > >= is nullif + - * / % array coalesce least greatest");

  private Catalog catalog() {
    return queries.catalog;
  }

  List<Term> all(List<Expr> exprs) {
    return exprs.stream().map(this::compile).toList();
  }

  Term compile(Expr expr) {
    catalog().work.hold(2);
    return switch (expr) {
      case Literal(Object value, PgType type) -> Term.constant(value, type);
      case Parameter(int index) -> queries.parameter(index);
      case Name(List<String> parts) -> queries.read(scope.require(parts));
      case Star _ -> throw SqlErrors.invalid("* can stand only in a select list");
      case Call call -> call(call);
      case Aggregate aggregate -> selection("An aggregate").aggregate(aggregate);
      case Windowed window -> selection("A window function").window(window);
      case Cast(Expr value, TokenReader.TypeName type) ->
          cast(compile(value), Objects.requireNonNullElse(type.resolved(), PgType.TEXT));
      case Case choice -> choice(choice);
      case Quantified test -> quantified(test);
      case Subquery(Use use, Query query) -> subquery(use, queries.subquery(query, scope));
    };
  }

  private Selection selection(String what) {
    if (selection == null) {
      throw SqlErrors.invalid(what + " cannot stand in this clause");
    }
    return selection;
  }

  Term cast(Term term, PgType type) {
    queries.noteUse(term, type);
    return term.type() == type
        ? term
        : new Term(type, () -> Values.cast(term.value(), type, catalog()));
  }

  /** Gives those that have no type the one of the others. */
  List<Term> unified(List<Term> terms) {
    PgType common = commonType(terms);
    return terms.stream()
        .map(term -> term.type() == PgType.UNKNOWN ? cast(term, common) : term)
        .toList();
  }

  private static PgType commonType(List<Term> terms) {
    return Term.commonType(terms.stream().map(Term::type).toList());
  }

  private Term call(Call call) {
    if (Functions.OF_SETS.find(call.name()) != null) {
      return selection("A function that gives a set").elementOf(set(call));
    }
    List<Term> given = all(call.arguments());
    List<Term> arguments = SYMMETRIC.contains(call.name()) ? unified(given) : given;
    return switch (call.name()) {
      case "and", "or" -> {
        List<Term> truths = given.stream().map(term -> cast(term, PgType.BOOL)).toList();
        yield new Term(PgType.BOOL, () -> logic(call.name().equals("and"), truths, Term::value));
      }
      case "coalesce" -> new Term(commonType(arguments), () -> firstPresent(arguments));
      case "now", "current_timestamp" -> Term.constant(queries.now, PgType.TIMESTAMPTZ);
      default -> applied(call.name(), arguments);
    };
  }

  /** It has the type of an element, and the value of a list or null. */
  Term set(Call call) {
    Definition definition = Functions.OF_SETS.find(call.name());
    if (definition != null) {
      return applied(definition, all(call.arguments()));
    }
    Term single = call(call);
    return new Term(single.type(), () -> Collections.singletonList(single.value()));
  }

  /** Clients call many functions on relations that are empty here, so an unknown one fails late. */
  Term applied(String name, List<Term> arguments) {
    Definition definition = definitionOf(name);
    if (definition == null) {
      return new Term(
          PgType.UNKNOWN,
          () -> {
            throw SqlState.NO_FUNCTION.failure("The catalog has no function " + name);
          });
    }
    return applied(definition, arguments);
  }

  private static @Nullable Definition definitionOf(String name) {
    Definition general = Functions.GENERAL.find(name);
    return general == null ? Functions.OF_SESSION.find(name) : general;
  }

  private Term applied(Definition definition, List<Term> arguments) {
    return new Term(
        definition.type().apply(arguments.stream().map(Term::type).toList()),
        () -> invoke(definition, Term.valuesOf(arguments)));
  }

  private @Nullable Object invoke(Definition definition, List<@Nullable Object> values) {
    catalog().work.steps(values.size() / 2);
    return definition.strict() && values.contains(null)
        ? null
        : catalog().work.made(definition.code().of(new Functions.Arguments(values, catalog())));
  }

  private static @Nullable Object firstPresent(List<Term> terms) {
    for (Term term : terms) {
      Object value = term.value();
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** AND, or else OR, in SQL's logic of three values. */
  private <T extends @Nullable Object> @Nullable Boolean logic(
      boolean all, List<T> items, Function<T, @Nullable Object> truthOf) {
    boolean unknown = false;
    for (T item : items) {
      catalog().work.step();
      Object truth = truthOf.apply(item);
      if (truth != null && !truth.equals(all)) {
        return !all;
      }
      unknown |= truth == null;
    }
    return unknown ? null : all;
  }

  private Term choice(Case choice) {
    Term subject = choice.subject() == null ? null : compile(choice.subject());
    List<Term> whens =
        all(choice.whens()).stream()
            .map(when -> subject == null ? when : applied("=", unified(List.of(subject, when))))
            .toList();
    List<Term> given = new ArrayList<>(all(choice.thens()));
    given.add(compile(choice.otherwise()));
    List<Term> results = unified(given);
    return new Term(
        commonType(results),
        () -> {
          int chosen = 0;
          while (chosen < whens.size() && !whens.get(chosen).holds()) {
            catalog().work.step();
            chosen++;
          }
          return results.get(chosen).value();
        });
  }

  private Term quantified(Quantified test) {
    Term left = compile(test.left());
    Term array = compile(test.array());
    Definition operator = definitionOf(test.operator());
    if (operator == null) {
      throw SqlErrors.unsupported("The operator " + test.operator());
    }
    boolean untyped = array.type().elementOrUnknown().kind == PgType.Kind.TEXT;
    PgType wanted = untyped && left.type().kind != PgType.Kind.TEXT ? left.type() : PgType.UNKNOWN;
    queries.noteUse(array, wanted.arrayOrTexts());
    Term elements = array.type() == PgType.UNKNOWN ? cast(array, PgType._TEXT) : array;
    Term sought =
        unified(List.of(left, Term.constant(null, array.type().elementOrUnknown()))).getFirst();
    return new Term(
        PgType.BOOL,
        () -> {
          Object value = left.value() instanceof List<?> row ? row : sought.value();
          return elements.value() instanceof List<?> list
              ? logic(
                  test.all(),
                  list,
                  each ->
                      invoke(operator, Arrays.asList(value, Values.cast(each, wanted, catalog()))))
              : null;
        });
  }

  private Term subquery(Use use, Relation relation) {
    if (use == Use.EXISTS) {
      return new Term(PgType.BOOL, () -> !relation.rows().get().isEmpty());
    }
    boolean single = relation.fields().size() == 1;
    if (!single && use == Use.SCALAR) {
      throw SqlErrors.invalid("A subquery that stands for a value must have one column");
    }
    PgType type = single ? relation.fields().getFirst().type() : PgType.UNKNOWN;
    return new Term(
        use == Use.ARRAY ? type.arrayOrTexts() : type,
        () -> {
          List<@Nullable Object> values = new ArrayList<>();
          relation.rows().get().forEach(row -> values.add(single ? row[0] : Arrays.asList(row)));
          var _ = catalog().work.made(values);
          if (use == Use.SCALAR && values.size() > 1) {
            throw SqlState.CARDINALITY.failure(
                "A subquery that stands for a value gave several rows");
          }
          return use == Use.ARRAY ? values : values.isEmpty() ? null : values.getFirst();
        });
  }
}
