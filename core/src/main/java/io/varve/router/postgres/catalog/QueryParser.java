package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.catalog.Syntax.Alias;
import io.varve.router.postgres.catalog.Syntax.Body;
import io.varve.router.postgres.catalog.Syntax.Call;
import io.varve.router.postgres.catalog.Syntax.Combination;
import io.varve.router.postgres.catalog.Syntax.Derived;
import io.varve.router.postgres.catalog.Syntax.Expr;
import io.varve.router.postgres.catalog.Syntax.From;
import io.varve.router.postgres.catalog.Syntax.Generated;
import io.varve.router.postgres.catalog.Syntax.Item;
import io.varve.router.postgres.catalog.Syntax.Join;
import io.varve.router.postgres.catalog.Syntax.Order;
import io.varve.router.postgres.catalog.Syntax.Query;
import io.varve.router.postgres.catalog.Syntax.Select;
import io.varve.router.postgres.catalog.Syntax.Table;
import io.varve.router.postgres.catalog.Syntax.Values;
import io.varve.router.postgres.catalog.Syntax.With;
import io.varve.router.postgres.dialect.Token;
import io.varve.router.postgres.dialect.TokenReader;
import io.varve.router.postgres.dialect.Tokens;
import java.util.List;
import java.util.Set;

/** Parses the clauses of a SELECT in Postgres's dialect. */
final class QueryParser {
  private static final Set<String> STARTS_QUERY = Token.words("select with values");

  private final TokenReader in;
  private final ExprParser exprs;

  private QueryParser(TokenReader in) {
    this.in = in;
    this.exprs = new ExprParser(in, this);
  }

  static Query parse(Tokens tokens) {
    var parser = new QueryParser(tokens.readerAt(0));
    Query query = parser.query();
    if (!parser.in.atEnd()) {
      throw parser.in.unexpected();
    }
    return query;
  }

  boolean atQuery() {
    return in.peek().isAny(STARTS_QUERY);
  }

  Query query() {
    return exprs.nested(() -> {
      List<With> with = List.of();
      if (in.take("with")) {
        boolean recursive = in.take("recursive");
        with = in.list(() -> with(recursive));
      }
      return ending(with, combinations(intersections(term())));
    });
  }

  /** The rest of a query whose first term, in parentheses, has been read. */
  Query after(Query first) {
    return ending(List.of(), combinations(intersections(first)));
  }

  private Query ending(List<With> with, Body body) {
    List<Order> order = exprs.orderBy();
    Expr limit = null;
    Expr offset = null;
    while (true) {
      if (in.take("limit")) {
        limit = in.take("all") ? null : exprs.expr();
      } else if (in.take("offset")) {
        offset = exprs.expr();
        var _ = in.take("rows") || in.take("row");
      } else if (in.take("fetch", "first") || in.take("fetch", "next")) {
        limit = exprs.expr();
        var _ = in.take("rows", "only") || in.take("row", "only");
      } else {
        return new Query(with, body, order, limit, offset);
      }
    }
  }

  private With with(boolean recursive) {
    Alias alias = new Alias(in.name(), names());
    in.expect("as");
    var _ = in.take("materialized") || in.take("not", "materialized");
    in.expect("(");
    return new With(alias, closed(query()), recursive);
  }

  private <T> T closed(T inside) {
    in.expect(")");
    return inside;
  }

  private List<String> names() {
    return in.take("(") ? closed(in.list(in::name)) : List.of();
  }

  private Body combinations(Body first) {
    Body body = first;
    while (in.peek().is("union") || in.peek().is("except")) {
      body = new Combination(in.next().text(), all(), body, intersections(term()));
    }
    return body;
  }

  private Body intersections(Body first) {
    Body body = first;
    while (in.take("intersect")) {
      body = new Combination("intersect", all(), body, term());
    }
    return body;
  }

  private boolean all() {
    return !in.take("distinct") && in.take("all");
  }

  private Body term() {
    if (in.take("(")) {
      return closed(query());
    }
    if (in.take("values")) {
      return new Values(in.list(exprs::bracketedList));
    }
    in.expect("select");
    List<Expr> distinctOn =
        !in.take("distinct") ? null : in.take("on") ? exprs.bracketedList() : List.of();
    in.take("all");
    return new Select(
        distinctOn,
        in.peek().is("from") ? List.of() : in.list(this::item),
        in.take("from") ? from() : null,
        in.take("where") ? exprs.expr() : null,
        in.take("group", "by") ? in.list(exprs::expr) : List.of(),
        in.take("having") ? exprs.expr() : null);
  }

  private Item item() {
    return new Item(exprs.expr(), in.take("as") || in.peek().isName() ? in.name() : null);
  }

  private From from() {
    From from = joins();
    while (in.take(",")) {
      from = new Join(from, joins(), false, false, null, List.of());
    }
    return from;
  }

  private From joins() {
    From from = source();
    while (true) {
      if (in.peek().is("full") || in.peek().is("natural")) {
        throw SqlErrors.unsupported("A FULL or NATURAL join of the catalog");
      }
      boolean swapped = in.take("right");
      boolean outer = swapped || in.take("left");
      boolean cross = !outer && in.take("cross");
      in.take(outer ? "outer" : "inner");
      if (!outer && !cross && !in.peek().is("join")) {
        return from;
      }
      in.expect("join");
      From right = cross ? source() : exprs.nested(this::joins);
      List<String> using = !cross && in.take("using") ? names() : List.of();
      boolean hasCondition = !cross && using.isEmpty();
      if (hasCondition) {
        in.expect("on");
      }
      from = new Join(from, right, outer, swapped, hasCondition ? exprs.expr() : null, using);
    }
  }

  private From source() {
    var _ = in.take("lateral") || in.take("only");
    if (in.take("(")) {
      From inside =
          atQuery() ? new Derived(query(), new Alias("", List.of())) : exprs.nested(this::joins);
      if (inside instanceof Derived(Query first, Alias alias) && alias.name().isEmpty()) {
        return new Derived(closed(after(first)), alias(""));
      }
      return closed(inside);
    }
    List<String> name = in.dottedName();
    if (!in.peek().is("(")) {
      return new Table(name, alias(name.getLast()));
    }
    var call = new Call(name.getLast(), in.take("(", ")") ? List.of() : exprs.bracketedList());
    return new Generated(call, in.take("with", "ordinality"), alias(name.getLast()));
  }

  private Alias alias(String otherwise) {
    return in.take("as") || in.peek().isName()
        ? new Alias(in.name(), names())
        : new Alias(otherwise, List.of());
  }
}
