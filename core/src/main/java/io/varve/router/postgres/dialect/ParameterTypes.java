package io.varve.router.postgres.dialect;

import io.varve.router.postgres.types.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Types for the parameters that a client has left open and asks about. Each takes that of its cast,
 * or of the column or the constant beside it. Any other is text, which Varve reads as whatever its
 * place needs.
 */
public final class ParameterTypes {
  private static final Set<String> OPERATORS =
      Token.words("= <> != < <= > >= + - * / % between in");
  private static final Set<String> IN_PRODUCT = Token.words("* / % . :: ( )");
  private static final Set<String> BETWEEN_OPERANDS = Token.words("by between qualify");
  private static final Set<String> KEEP_WHOLE =
      Token.words("count length sum min max abs coalesce");
  private static final int LONGEST_OPERAND = 100;
  static final Set<String> COUNTS = Token.words("limit offset first next");

  private final Tokens tokens;
  private final int[] openings;
  private final Function<String, @Nullable PgType> columns;

  /** These may stand for something else than the column of their name. */
  private final Set<String> aliases = new HashSet<>();

  /** {@code columns} gives the type of a column of the statement's tables. */
  public ParameterTypes(Tokens tokens, Function<String, @Nullable PgType> columns) {
    this.tokens = tokens;
    this.openings = tokens.openings();
    this.columns = columns;
    for (int at = 0; at < tokens.size(); at++) {
      Token before = tokens.get(at - 1);
      if (openings[at] >= 0 && tokens.get(at).isName() && (before.is("as") || before.is(")"))) {
        aliases.add(tokens.get(at).text());
      }
    }
  }

  /** Fills in the unknown ones. */
  public List<PgType> complete(List<PgType> given) {
    List<PgType> types = new ArrayList<>(given);
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      if (token.kind() == Token.Kind.PARAMETER && types.get(token.parameter()) == PgType.UNKNOWN) {
        types.set(token.parameter(), Objects.requireNonNullElse(typeAt(at), PgType.UNKNOWN));
      }
    }
    types.replaceAll(type -> type == PgType.UNKNOWN ? PgType.TEXT : type);
    return types;
  }

  private @Nullable PgType typeAt(int at) {
    Token before = tokens.get(at - 1);
    Token after = tokens.get(at + 1);
    int opening = openings[at];
    Token caller = tokens.get(opening - 1);
    if (after.is("::") || (after.is("as") && caller.is("cast"))) {
      return tokens.readerAt(at + 2).typeName().resolved();
    } else if (before.isAny(COUNTS)) {
      return PgType.INT8;
    } else if (caller.is("any") || caller.is("all")) {
      return Objects.requireNonNullElse(operandBefore(opening - 2), PgType.TEXT).arrayOrTexts();
    } else if (caller.is("in") && (before.is("(") || before.is(","))) {
      return operandBefore(opening - 1);
    } else if (before.is("and") && tokens.get(at - 3).is("between")) {
      return operandBefore(at - 3);
    }
    PgType left = before.isAny(OPERATORS) ? operandBefore(at - 1) : null;
    int right = tokens.get(at + 3).is(".") ? at + 4 : at + 2;
    return left == null && after.isAny(OPERATORS)
        ? widened(operand(tokens.get(right)), at + 2, 1, after)
        : left;
  }

  /** The one that holds the other's fractions, or else the first. */
  public static PgType wider(PgType first, PgType second) {
    boolean fractions = second.kind == PgType.Kind.DECIMAL || second.kind == PgType.Kind.REAL;
    return first.kind == PgType.Kind.WHOLE && fractions ? second : first;
  }

  /**
   * A driver may cut a value's fraction off to fit a whole type. So an operand is whole only if all
   * of it is, and not only the token beside the operator.
   *
   * @param step 1 if the operand starts at {@code from}, and -1 if it ends there
   */
  private @Nullable PgType widened(@Nullable PgType nearest, int from, int step, Token operator) {
    if (nearest != PgType.INT8) {
      return nearest;
    }
    int depth = 0;
    for (int at = from; Math.abs(at - from) < LONGEST_OPERAND; at += step) {
      Token token = tokens.get(at);
      depth += token.is("(") ? step : token.is(")") ? -step : 0;
      boolean goesOn =
          token.kind() == Token.Kind.WORD
              ? token.isName() && !token.isAny(BETWEEN_OPERANDS)
              : token.kind() != Token.Kind.SYMBOL
                  || token.isAny(IN_PRODUCT)
                  || ((token.is("+") || token.is("-")) && !operator.isAny(IN_PRODUCT));
      if (token.kind() == Token.Kind.END || depth < 0 || (depth == 0 && !goesOn)) {
        return nearest;
      }
      PgType part = partAt(at, !operator.isAny(IN_PRODUCT));
      if (part != null && wider(nearest, part) != nearest) {
        return part;
      }
    }
    return PgType.NUMERIC;
  }

  /** What a token adds to the type of its operand. A decimal stands for one that is not known. */
  private @Nullable PgType partAt(int at, boolean mindsAliases) {
    Token token = tokens.get(at);
    if (!token.isName() || tokens.get(at + 1).is(".") || tokens.get(openings[at] - 1).is("count")) {
      return token.kind() == Token.Kind.NUMBER ? operand(token) : null;
    }
    if (tokens.get(at + 1).is("(")) {
      return token.isAny(KEEP_WHOLE) ? null : PgType.NUMERIC;
    }
    PgType named = tokens.get(at - 1).is("::") ? PgType.named(token.text()) : operand(token);
    PgType known = Objects.requireNonNullElse(named, PgType.NUMERIC);
    return mindsAliases && aliases.contains(token.text()) ? PgType.NUMERIC : known;
  }

  private @Nullable PgType operandBefore(int operator) {
    int at = tokens.get(operator - 1).is("not") ? operator - 2 : operator - 1;
    return widened(operandEndingAt(at), at, -1, tokens.get(operator));
  }

  private @Nullable PgType operandEndingAt(int at) {
    if (!tokens.get(at).is(")")) {
      return operand(tokens.get(at));
    }
    return switch (tokens.get(openings[at] - 1).text()) {
      case "count", "length" -> PgType.INT8;
      case "date_trunc", "time_floor", "now" -> PgType.TIMESTAMPTZ;
      case "sum", "min", "max", "avg" -> operand(tokens.get(at - 1));
      default -> null;
    };
  }

  private @Nullable PgType operand(Token token) {
    if (token.kind() == Token.Kind.NUMBER) {
      return token.text().matches("\\d+") ? PgType.INT8 : PgType.NUMERIC;
    }
    return token.isName() ? columns.apply(token.text()) : null;
  }

  /** Values with which the statement can be planned, to learn the types of its result. */
  public List<@Nullable Object> samples(List<PgType> types) {
    List<@Nullable Object> samples = new ArrayList<>();
    types.forEach(type -> samples.add(sampleOf(type)));
    for (int at = 0; at < tokens.size(); at++) {
      Token token = tokens.get(at);
      if (token.kind() == Token.Kind.PARAMETER && samples.get(token.parameter()) == null) {
        samples.set(token.parameter(), constantAt(at));
      }
    }
    return samples;
  }

  private static @Nullable Object sampleOf(PgType type) {
    return switch (type.kind) {
      case TRUTH -> true;
      case WHOLE -> 1L;
      case REAL -> 1.0;
      case DECIMAL -> new BigDecimal("1.0");
      case TIME -> type == PgType.DATE ? LocalDate.EPOCH : Instant.EPOCH;
      case ARRAY -> Collections.singletonList(sampleOf(type.elementOrUnknown()));
      case TEXT, NAMED, OTHER -> null;
    };
  }

  /** For the places where text shapes the plan, and so cannot be null. */
  private @Nullable String constantAt(int at) {
    if (tokens.get(at - 1).is("zone")) {
      return "UTC";
    }
    int opening = openings[at];
    boolean first = at == opening + 1;
    return switch (tokens.get(opening - 1).text()) {
      case "date_trunc", "date_part" -> first ? "day" : "UTC";
      case "time_floor", "time_ceil", "time_shift" -> at == opening + 3 ? "P1D" : null;
      case "to_char" -> first ? null : "YYYY";
      default -> null;
    };
  }
}
