package io.varve.router.postgres.catalog;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.catalog.Syntax.Alias;
import io.varve.router.postgres.catalog.Syntax.Call;
import io.varve.router.postgres.catalog.Syntax.Derived;
import io.varve.router.postgres.catalog.Syntax.Expr;
import io.varve.router.postgres.catalog.Syntax.From;
import io.varve.router.postgres.catalog.Syntax.Generated;
import io.varve.router.postgres.catalog.Syntax.Join;
import io.varve.router.postgres.catalog.Syntax.Name;
import io.varve.router.postgres.catalog.Syntax.Query;
import io.varve.router.postgres.catalog.Syntax.Table;
import io.varve.router.postgres.types.Field;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the FROM and WHERE clauses of one SELECT into a {@link Scan}, and fills its scope. */
record FromCompiler(QueryCompiler queries, Scope scope) {
  private static final int MAX_RANGES = 64;

  Scan compile(@Nullable From from, @Nullable Expr where) {
    Scan scan =
        from == null ? range("", new Relation(List.of(), FromCompiler::oneRow)) : scan(from);
    if (where != null) {
      require(scan, where, scope);
    }
    return scan;
  }

  private static List<@Nullable Object[]> oneRow() {
    return Collections.singletonList(new Object[0]);
  }

  private Scan scan(From from) {
    return switch (from) {
      case Table(List<String> name, Alias alias) -> range(alias, queries.table(name, scope));
      case Derived(Query query, Alias alias) -> range(alias, queries.subquery(query, scope));
      case Generated generated -> range(generated.alias(), generated(generated));
      case Join join -> join(join);
    };
  }

  private Range range(Alias alias, Relation relation) {
    return range(alias.name(), relation.renamed(alias.columns()));
  }

  private Range range(String name, Relation relation) {
    if (scope.ranges.size() >= MAX_RANGES) {
      throw SqlErrors.pastLimit("number of joined relations", MAX_RANGES);
    }
    var range = new Range(name, relation, queries.catalog.work);
    scope.ranges.add(range);
    return range;
  }

  private Relation generated(Generated source) {
    Term set = new TermCompiler(queries, scope, null).set(source.call());
    String name = source.call().name().equals("pg_get_keywords") ? "word" : source.alias().name();
    List<Field> fields = List.of(new Field(name, set.type()), new Field("ordinality", PgType.INT8));
    return new Relation(
        source.numbered() ? fields : fields.subList(0, 1),
        () -> {
          List<@Nullable Object[]> rows = new ArrayList<>();
          if (queries.catalog.work.kept(List.of(set)).getFirst() instanceof List<?> elements) {
            queries.catalog.work.hold(2L * elements.size());
            elements.forEach(each -> rows.add(new @Nullable Object[] {each, rows.size() + 1L}));
          }
          return rows;
        });
  }

  private Scan join(Join join) {
    Scan left = scan(join.left());
    Scan right = scan(join.right());
    Scan kept = join.swapped() ? right : left;
    Scan matched = join.swapped() ? left : right;
    var joined = new Scan.Join(kept, matched, join.outer());
    Scan filtered = join.outer() ? matched : joined;
    if (join.on() != null) {
      // Its own sides hide the names of other joins in the same clause.
      var sides = new Scope(scope);
      sides.ranges.addAll(joined.ranges());
      require(filtered, join.on(), sides);
    }
    for (String column : join.using()) {
      Range one = holderOf(column, kept);
      Range other = holderOf(column, matched);
      other.merged.add(column);
      require(
          filtered,
          new Call("=", new Name(List.of(one.name, column)), new Name(List.of(other.name, column))),
          scope);
    }
    return joined;
  }

  private static Range holderOf(String column, Scan side) {
    var own = new Scope(null);
    own.ranges.addAll(side.ranges());
    return own.require(List.of(column)).range();
  }

  private void require(Scan scan, Expr condition, Scope names) {
    if (condition instanceof Call(String name, List<Expr> terms) && name.equals("and")) {
      terms.forEach(term -> require(scan, term, names));
      return;
    }
    var compiler = new TermCompiler(queries, names, null);
    Set<Range> reads = new HashSet<>();
    if (!(condition instanceof Call(String name, List<Expr> sides) && name.equals("="))) {
      Term term = queries.noting(reads, () -> compiler.compile(condition));
      scan.require(new Scan.Condition(compiler.cast(term, PgType.BOOL), reads, List.of()));
      return;
    }
    List<Set<Range>> readsOfSides = List.of(new HashSet<>(), new HashSet<>());
    List<Term> terms =
        compiler.unified(
            Stream.of(0, 1)
                .map(i -> queries.noting(readsOfSides.get(i), () -> compiler.compile(sides.get(i))))
                .toList());
    readsOfSides.forEach(reads::addAll);
    List<Scan.Equality> equalities = new ArrayList<>();
    for (int side = 0; side < 2; side++) {
      if (sides.get(side) instanceof Name(List<String> parts)) {
        Scope.Column column = names.require(parts);
        Term other = terms.get(1 - side);
        if (!readsOfSides.get(1 - side).contains(column.range())
            && hashAlike(column.range().column(column.index()).type(), other.type())) {
          equalities.add(new Scan.Equality(column.range(), column.index(), other));
        }
      }
    }
    scan.require(new Scan.Condition(compiler.applied("=", terms), reads, equalities));
  }

  private static boolean hashAlike(PgType one, PgType other) {
    Set<PgType.Kind> kinds = EnumSet.of(one.kind, other.kind);
    return one != PgType.UNKNOWN
        && (kinds.equals(Set.of(PgType.Kind.TEXT))
            || Set.of(PgType.Kind.WHOLE, PgType.Kind.NAMED).containsAll(kinds));
  }
}
