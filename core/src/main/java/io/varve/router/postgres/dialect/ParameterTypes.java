package io.varve.router.postgres.dialect;

import io.varve.router.postgres.types.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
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
  static final Set<String> COUNTS = Token.words("limit offset first next");

  private final Tokens tokens;
  private final int[] openings;
  private final Function<String, @Nullable PgType> columns;

  /** {@code columns} gives the type of a column of the statement's tables. */
  public ParameterTypes(Tokens tokens, Function<String, @Nullable PgType> columns) {
    this.tokens = tokens;
    this.openings = tokens.openings();
    this.columns = columns;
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
    return left == null && after.isAny(OPERATORS) ? operand(tokens.get(right)) : left;
  }

  private @Nullable PgType operandBefore(int operator) {
    int at = tokens.get(operator - 1).is("not") ? operator - 2 : operator - 1;
    if (!tokens.get(at).is(")")) {
      return operand(tokens.get(at));
    }
    return switch (tokens.get(openings[at] - 1).text()) {
      case "count", "length" -> PgType.INT8;
      case "date_trunc", "time_floor", "now" -> PgType.TIMESTAMPTZ;
      case "sum", "min", "max" -> operand(tokens.get(at - 1));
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
