package io.varve.query.sql.bind;

import static io.varve.schema.ColumnType.STRING;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Literals;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.Lexer;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import java.util.List;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCollectionTypeNameSpec;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds CAST, {@code ::} and TRY_CAST.
 *
 * @param trying whether a value that the type cannot hold gives null, and not an error
 * @param lenient whether text that does not parse does so
 */
record CastBinder(ExprBinder exprs, boolean trying, boolean lenient) {
  CastBinder(ExprBinder exprs, boolean trying) {
    this(exprs, trying, trying || !exprs.coercion().castsStrictly());
  }

  /** Casts a value to the type that a call of CAST names. */
  Expr bind(SqlNode value, SqlCall call) {
    if (call.operandCount() != 2 || !(call.operand(1) instanceof SqlDataTypeSpec spec)) {
      throw SqlErrors.unsupported("This form of CAST");
    }
    return cast(exprs.blanks().as(typeOfParameter(spec), exprs.bind(value)), spec);
  }

  private ParameterType typeOfParameter(SqlDataTypeSpec spec) {
    if (trying) {
      return ParameterType.TEXT;
    }
    if (spec.getTypeNameSpec() instanceof SqlCollectionTypeNameSpec array) {
      return elementsOf(array) == STRING ? ParameterType.TEXT_ARRAY : ParameterType.BIGINT_ARRAY;
    }
    String name = OperatorBinder.nameOf(spec);
    return switch (name) {
      case "DATE" -> ParameterType.DATE;
      case "TIMESTAMP" -> ParameterType.CLOCK;
      case "DECIMAL" -> ParameterType.DECIMAL;
      default -> ParameterType.of(SqlTypes.named(name));
    };
  }

  private static ColumnType elementsOf(SqlCollectionTypeNameSpec array) {
    return SqlTypes.named(String.join(".", array.getElementTypeName().getTypeName().names));
  }

  Expr cast(Expr given, SqlDataTypeSpec spec) {
    if (spec.getTypeNameSpec() instanceof SqlCollectionTypeNameSpec array) {
      return castToArray(given, array);
    }
    String name = OperatorBinder.nameOf(spec);
    ColumnType type = SqlTypes.named(name);
    if (name.equals("DECIMAL") && spec.getTypeNameSpec() instanceof SqlBasicTypeNameSpec digits) {
      if (digits.getPrecision() >= 0) {
        return castToDecimal(given, decimal(digits));
      }
      // Without digits, it keeps those of an exact number, and makes a DOUBLE of anything else.
      if (Decimals.isFractional(given)) {
        return given;
      }
      if (given.type() == ColumnType.LONG) {
        return Typed.decimal(given, Decimal.ofScale(0));
      }
    }
    if (exprs.coercion().postgres() && !trying) {
      return asInPostgres(given, spec);
    }
    return plainly(given, name, type);
  }

  private Expr asInPostgres(Expr given, SqlDataTypeSpec spec) {
    Coercion coercion = exprs.coercion();
    String name = OperatorBinder.nameOf(spec);
    ColumnType type = SqlTypes.named(name);
    long size =
        spec.getTypeNameSpec() instanceof SqlBasicTypeNameSpec sized && sized.getPrecision() >= 0
            ? digits(sized.getPrecision())
            : name.equals("CHAR") ? 1 : Long.MAX_VALUE;
    if (type == ColumnType.LONG && Typed.isText(given) && !Exprs.isNull(given)) {
      Expr whole = Exprs.call("$WHOLE", type, Typed.bare(given));
      return coercion.numbers().castTo(name, coercion.unlessUnread(given, whole));
    } else if (type == ColumnType.LONG) {
      return coercion
          .numbers()
          .castTo(name, converted(coercion.numbers().nearestWhole(given), type));
    } else if (name.equals("DECIMAL") && !Exprs.isNull(given) && !Decimals.isExact(given)) {
      return coercion.unlessUnread(given, coercion.numbers().exact(given));
    } else if (type == STRING && size < Long.MAX_VALUE) {
      return Exprs.call("LEFT", STRING, converted(given, type), Exprs.of(size));
    } else if (type == ColumnType.TIMESTAMP && size < 3) {
      return new TimeBinder(exprs)
          .rounded(plainly(given, name, type), Math.powExact(10, 3 - (int) size));
    }
    return plainly(given, name, type);
  }

  private Expr plainly(Expr given, String name, ColumnType type) {
    Expr value = trying ? tried(given, type) : converted(given, type);
    return switch (name) {
      case "DATE" -> new TimeBinder(exprs).day(Typed.isReading(given) ? given : value);
      case "TIMESTAMP" -> Typed.isReading(given) ? given : Typed.clock(value);
      default -> value;
    };
  }

  private Expr converted(Expr given, ColumnType type) {
    return lenient ? exprs.coercion().castOrNull(given, type) : exprs.coercion().cast(given, type);
  }

  private Expr tried(Expr given, ColumnType type) {
    Coercion coercion = exprs.coercion();
    if (type == ColumnType.TIMESTAMP && Typed.isText(given)) {
      return Exprs.call("$TIMESTAMP_OR_NULL", type, Typed.bare(given), Exprs.of(coercion.zone()));
    }
    boolean mayOverflow =
        (type == ColumnType.LONG || type == ColumnType.TIMESTAMP)
            && (given.type() == ColumnType.DOUBLE || Decimals.isFractional(given));
    return converted(mayOverflow ? onlyIf(Decimals.fitsLong(given), given) : given, type);
  }

  private Expr castToDecimal(Expr given, Decimal type) {
    Coercion coercion = exprs.coercion();
    Expr number =
        Typed.isText(given) && !Typed.isUntyped(given)
            ? (lenient ? given : coercion.readAsNumber(given))
            : coercion.number(given, "DECIMAL");
    Expr decimal =
        coercion
            .decimals()
            .cast(trying ? onlyIf(Decimals.fits(number, type), number) : number, type);
    return lenient ? decimal : coercion.unlessUnread(number, decimal);
  }

  private static Expr onlyIf(Expr condition, Expr value) {
    return Typed.like(
        value,
        new Expr.Case(
            List.of(condition), List.of(value), Exprs.nullOf(value.type()), value.type()));
  }

  private Expr castToArray(Expr given, SqlCollectionTypeNameSpec array) {
    ColumnType elements = elementsOf(array);
    if (trying
        || !Typed.isText(given)
        || !array.getTypeName().names.contains("ARRAY")
        || (elements != STRING && elements != ColumnType.LONG)) {
      throw SqlErrors.unsupported("This form of CAST");
    }
    return Typed.asNested(given, elements == STRING ? Nested.STRINGS : Nested.LONGS);
  }

  private Decimal decimal(SqlBasicTypeNameSpec spec) {
    long precision = digits(spec.getPrecision());
    long scale = spec.getScale() < 0 ? 0 : digits(spec.getScale());
    if (precision < 1 || precision > Decimal.MAX_DECLARED_PRECISION || scale > precision) {
      throw SqlErrors.invalid(
          "DECIMAL(%d, %d) needs a precision from 1 to %d, and a scale up to that"
              .formatted(precision, scale, Decimal.MAX_DECLARED_PRECISION));
    }
    return new Decimal((int) precision, (int) scale);
  }

  private long digits(int placeholder) {
    Literals literals = exprs.binding().literals();
    return literals
        .pin(
            exprs
                .coercion()
                .cast(literals.separate(placeholder - Lexer.FIRST_SLOT), ColumnType.LONG))
        .bits();
  }
}
