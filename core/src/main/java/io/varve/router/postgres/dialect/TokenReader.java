package io.varve.router.postgres.dialect;

import io.varve.base.ErrorCode;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A parser's place in a statement. */
public final class TokenReader {
  private final Tokens tokens;
  private int at;

  /** A type as a cast names it. */
  public record TypeName(String name, List<String> modifiers, boolean array) {
    public @Nullable PgType resolved() {
      PgType type = PgType.named(name);
      return type != null && array ? type.arrayOrTexts() : type;
    }
  }

  TokenReader(Tokens tokens, int at) {
    this.tokens = tokens;
    this.at = at;
  }

  public int position() {
    return at;
  }

  public Token peek() {
    return tokens.get(at);
  }

  public Token peek(int ahead) {
    return tokens.get(at + ahead);
  }

  public Token next() {
    if (atEnd()) {
      throw unexpected();
    }
    return tokens.get(at++);
  }

  public boolean atEnd() {
    return at >= tokens.size();
  }

  /** Passes these keywords or symbols if they all come next. */
  public boolean take(String... syntax) {
    for (int i = 0; i < syntax.length; i++) {
      if (!peek(i).is(syntax[i])) {
        return false;
      }
    }
    at += syntax.length;
    return true;
  }

  public void expect(String... syntax) {
    if (!take(syntax)) {
      throw unexpected();
    }
  }

  /** A name where a keyword cannot stand, so that it may be one. */
  public String name() {
    if (peek().kind() != Token.Kind.WORD && peek().kind() != Token.Kind.QUOTED_NAME) {
      throw unexpected();
    }
    return next().text();
  }

  public List<String> dottedName() {
    List<String> parts = new ArrayList<>(List.of(name()));
    while (!peek(1).is("*") && take(".")) {
      parts.add(name());
    }
    return parts;
  }

  /** One or more, with commas between. */
  public <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (take(","));
    return items;
  }

  public TypeName typeName() {
    take("pg_catalog", ".");
    take("information_schema", ".");
    String name = peek().is("char") ? "bpchar" : peek().text();
    var _ = name();
    if (take("varying")) {
      name = "varchar";
    }
    take("precision");
    List<String> modifiers = List.of();
    if (take("(")) {
      modifiers = list(this::digits);
      expect(")");
    }
    if (take("with", "time", "zone")) {
      name += "tz";
    }
    take("without", "time", "zone");
    return new TypeName(name, modifiers, take("[", "]") || take("array"));
  }

  private String digits() {
    if (peek().kind() != Token.Kind.NUMBER) {
      throw unexpected();
    }
    return next().text();
  }

  public VarveException unexpected() {
    return new VarveException(
        ErrorCode.SQL_SYNTAX,
        atEnd()
            ? "Syntax error: the statement ends too soon"
            : "Syntax error at character %d: unexpected %s"
                .formatted(peek().start() + 1, Texts.abbreviate(peek().text(), 100)));
  }
}
