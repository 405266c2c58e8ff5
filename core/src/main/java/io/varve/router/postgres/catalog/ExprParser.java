package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.catalog.Syntax.Aggregate;
import io.varve.router.postgres.catalog.Syntax.Call;
import io.varve.router.postgres.catalog.Syntax.Case;
import io.varve.router.postgres.catalog.Syntax.Cast;
import io.varve.router.postgres.catalog.Syntax.Expr;
import io.varve.router.postgres.catalog.Syntax.Literal;
import io.varve.router.postgres.catalog.Syntax.Name;
import io.varve.router.postgres.catalog.Syntax.Order;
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
import io.varve.router.postgres.types.TextValues;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Parses expressions in Postgres's dialect, with a method for each level of precedence. */
final class ExprParser {
  private static final int MAX_DEPTH = 64;
  private static final Expr NULL = new Literal(null, PgType.UNKNOWN);
  private static final Set<String> COMPARISONS = Token.words("= <> != < <= > >=");
  private static final Set<String> OTHER_OPERATORS =
      Token.words("|| ~ ~* !~ !~* ~~ ~~* !~~ !~~* & | << >> @> <@ &&");
  private static final Set<String> SUMS = Token.words("+ -");
  private static final Set<String> PRODUCTS = Token.words("* / %");
  private static final Set<String> QUANTIFIERS = Token.words("any some all");
  private static final Set<String> WITHOUT_BRACKETS =
      Token.words(
          """
          current_catalog current_schema current_user current_role session_user user
          current_timestamp\
          """);

  private final TokenReader in;
  private final QueryParser queries;
  private int depth;

  ExprParser(TokenReader in, QueryParser queries) {
    this.in = in;
    this.queries = queries;
  }

  <T> T nested(Supplier<T> part) {
    if (++depth > MAX_DEPTH) {
      throw SqlErrors.pastLimit("nesting of expressions", MAX_DEPTH);
    }
    T parsed = part.get();
    depth--;
    return parsed;
  }

  Expr expr() {
    return nested(() -> chain("or", () -> chain("and", this::negation)));
  }

  List<Expr> bracketedList() {
    in.expect("(");
    return closed(in.list(this::expr));
  }

  List<Order> orderBy() {
    return in.take("order", "by") ? in.list(this::order) : List.of();
  }

  private Order order() {
    Expr key = expr();
    boolean descending = !in.take("asc") && in.take("desc");
    boolean nullsFirst = in.take("nulls", "first") || (!in.take("nulls", "last") && descending);
    return new Order(key, descending, nullsFirst);
  }

  private <T> T closed(T inside) {
    in.expect(")");
    return inside;
  }

  private Expr chain(String operator, Supplier<Expr> term) {
    List<Expr> terms = new ArrayList<>(List.of(term.get()));
    while (in.take(operator)) {
      terms.add(term.get());
    }
    return terms.size() == 1 ? terms.getFirst() : new Call(operator, terms);
  }

  private Expr negation() {
    return in.take("not") ? not(true, nested(this::negation)) : test();
  }

  private static Expr not(boolean negated, Expr condition) {
    return negated ? new Call("not", condition) : condition;
  }

  private Expr test() {
    Expr value = infix(COMPARISONS, this::predicate);
    while (in.peek().is("is") || in.peek().is("isnull") || in.peek().is("notnull")) {
      Token word = in.next();
      boolean negated = word.is("notnull") || (word.is("is") && in.take("not"));
      if (!word.is("is") || in.take("null") || in.take("unknown")) {
        value = not(negated, new Call("is", value, NULL));
      } else {
        boolean distinct = in.take("distinct", "from");
        value = not(negated ^ distinct, new Call("is", value, predicate()));
      }
    }
    return value;
  }

  private Expr predicate() {
    Expr value = operations();
    int start = in.position();
    boolean negated = in.take("not");
    if (in.take("between")) {
      Expr low = operations();
      in.expect("and");
      return not(
          negated,
          new Call("and", new Call(">=", value, low), new Call("<=", value, operations())));
    }
    if (in.take("in", "(")) {
      return not(negated, new Quantified("=", false, value, arrayOf(true)));
    }
    if (in.peek().is("like") || in.peek().is("ilike")) {
      String operator = (negated ? "!" : "") + (in.next().is("like") ? "~~" : "~~*");
      Expr match = applied(operator, value, this::operations);
      return in.take("escape") && match instanceof Call call
          ? new Call(operator, value, call.arguments().getLast(), operations())
          : match;
    }
    if (in.take("similar", "to")) {
      return new Call(negated ? "!~" : "~", value, new Call("similar_to_escape", operations()));
    }
    if (in.position() > start) {
      throw in.unexpected();
    }
    return value;
  }

  /** Reads up to the closing parenthesis. */
  private Expr arrayOf(boolean listed) {
    if (queries.atQuery()) {
      return closed(new Subquery(Use.ARRAY, queries.query()));
    }
    return closed(listed ? new Call("array", in.list(this::expr)) : expr());
  }

  private Expr operations() {
    return infix(OTHER_OPERATORS, () -> infix(SUMS, () -> infix(PRODUCTS, this::signed)));
  }

  private Expr infix(Set<String> operators, Supplier<Expr> operand) {
    Expr value = operand.get();
    while (true) {
      if (in.peek().isAny(operators)) {
        value = applied(in.next().text(), value, operand);
      } else if (operators.contains("||") && in.take("operator", "(")) {
        in.take("pg_catalog", ".");
        value = applied(closed(in.next().text()), value, operand);
      } else {
        return value;
      }
    }
  }

  private Expr applied(String written, Expr left, Supplier<Expr> operand) {
    String operator = written.equals("!=") ? "<>" : written;
    if (!in.peek().isAny(QUANTIFIERS)) {
      return new Call(operator, left, operand.get());
    }
    boolean all = in.next().is("all");
    in.expect("(");
    return new Quantified(operator, all, left, arrayOf(false));
  }

  private Expr signed() {
    if (in.peek().isAny(SUMS)) {
      return new Call(in.next().text(), new Literal(0L, PgType.INT4), nested(this::signed));
    }
    Expr value = primary();
    while (true) {
      if (in.take("::")) {
        value = new Cast(value, in.typeName());
      } else if (in.take("[")) {
        Expr index = expr();
        value = in.take(":") ? new Call("[:]", value, index, expr()) : new Call("[]", value, index);
        in.expect("]");
      } else if (in.take(".")) {
        value = new Call(".", value, text(in.name()));
      } else if (in.take("collate")) {
        var _ = in.dottedName();
      } else {
        return value;
      }
    }
  }

  private static Expr text(String value) {
    return new Literal(value, PgType.UNKNOWN);
  }

  private Expr primary() {
    return switch (in.peek().kind()) {
      case STRING -> text(in.next().text());
      case NUMBER -> number(in.next().text());
      case PARAMETER -> new Parameter(in.next().parameter());
      case WORD, QUOTED_NAME -> worded();
      case SYMBOL, END -> in.take("*") ? new Star(null) : bracketed();
    };
  }

  private static Expr number(String digits) {
    if (!digits.matches("\\d{1,18}")) {
      return new Literal(TextValues.parse(digits, PgType.NUMERIC, ZoneOffset.UTC), PgType.NUMERIC);
    }
    long whole = Long.parseLong(digits);
    return new Literal(whole, whole > Integer.MAX_VALUE ? PgType.INT8 : PgType.INT4);
  }

  private Expr bracketed() {
    in.expect("(");
    if (queries.atQuery()) {
      return closed(new Subquery(Use.SCALAR, queries.query()));
    }
    List<Expr> values = in.list(this::expr);
    if (values.size() == 1
        && values.getFirst() instanceof Subquery(Use use, Query first)
        && use == Use.SCALAR) {
      return closed(new Subquery(use, queries.after(first)));
    }
    return closed(values.size() == 1 ? values.getFirst() : new Call("row", values));
  }

  private Expr worded() {
    if (in.take("null")) {
      return NULL;
    } else if (in.peek().is("true") || in.peek().is("false")) {
      return new Literal(in.next().is("true"), PgType.BOOL);
    } else if (in.take("case")) {
      return choice();
    } else if (in.take("cast", "(")) {
      Expr value = expr();
      in.expect("as");
      return closed(new Cast(value, in.typeName()));
    } else if (in.take("exists", "(")) {
      return closed(new Subquery(Use.EXISTS, queries.query()));
    } else if (in.take("array", "(")) {
      return closed(new Subquery(Use.ARRAY, queries.query()));
    } else if (in.take("array", "[")) {
      Expr array = new Call("array", in.peek().is("]") ? List.of() : in.list(this::expr));
      in.expect("]");
      return array;
    } else if (in.peek().isAny(WITHOUT_BRACKETS) && !in.peek(1).is("(")) {
      return new Call(in.name());
    } else if (in.peek().isName() && in.peek(1).kind() == Token.Kind.STRING) {
      TokenReader.TypeName type = in.typeName();
      return new Cast(text(in.next().text()), type);
    } else if (!in.peek().isName() && !in.peek(1).is("(")) {
      throw in.unexpected();
    }
    List<String> name = in.dottedName();
    if (in.take(".", "*")) {
      return new Star(name.getLast());
    }
    return in.take("(") ? call(name.getLast()) : new Name(name);
  }

  private Expr choice() {
    Expr subject = in.peek().is("when") ? null : expr();
    List<Expr> whens = new ArrayList<>();
    List<Expr> thens = new ArrayList<>();
    while (in.take("when")) {
      whens.add(expr());
      in.expect("then");
      thens.add(expr());
    }
    Expr otherwise = in.take("else") ? expr() : NULL;
    in.expect("end");
    return new Case(subject, whens, thens, otherwise);
  }

  private Expr call(String name) {
    if (name.equals("trim")) {
      return closed(trim());
    }
    if (name.equals("position")) {
      Expr sought = nested(this::operations);
      in.expect("in");
      return closed(new Call("strpos", expr(), sought));
    }
    boolean distinct = in.take("distinct");
    List<Expr> arguments = new ArrayList<>();
    if (!in.take("*") && !in.peek().is(")")) {
      do {
        arguments.add(expr());
      } while (in.take(",") || in.take("from") || in.take("for"));
    }
    var call = new Call(name, arguments);
    List<Order> order = closed(orderBy());
    Expr filter = in.take("filter", "(", "where") ? closed(expr()) : null;
    if (in.take("over", "(")) {
      List<Expr> partition = in.take("partition", "by") ? in.list(this::expr) : List.of();
      return closed(new Windowed(name, partition, orderBy()));
    }
    return Aggregates.has(name) ? new Aggregate(call, distinct, order, filter) : call;
  }

  private Expr trim() {
    String function = in.take("leading") ? "ltrim" : in.take("trailing") ? "rtrim" : "btrim";
    var _ = in.take("both", "from") || in.take("both") || in.take("from");
    List<Expr> first = in.list(this::expr);
    return in.take("from")
        ? new Call(function, expr(), first.getFirst())
        : new Call(function, first);
  }
}
