package io.varve.router.postgres.dialect;

import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.ParameterType;
import io.varve.router.postgres.dialect.Translation.Slot;
import io.varve.router.postgres.dialect.Translation.Use;
import io.varve.router.postgres.types.PgType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries the types of parameters between the protocol and the planner, which infers them. */
public final class ParameterTypes {
  private ParameterTypes() {}

  /** With the type of its cast for each open parameter whose first use has one. */
  public static List<PgType> withCasts(List<PgType> declared, List<Slot> slots) {
    List<PgType> types = new ArrayList<>(declared);
    var seen = new BitSet();
    for (Slot slot : slots) {
      int parameter = slot.parameter();
      if (!seen.get(parameter) && slot.cast() != null && types.get(parameter) == PgType.UNKNOWN) {
        types.set(parameter, slot.cast());
      }
      seen.set(parameter);
    }
    return types;
  }

  /** One for each question mark of the {@link Translation#marked} text. */
  public static List<Blanks.Mark> marksOf(List<PgType> types, List<Slot> slots) {
    List<Blanks.Mark> marks = new ArrayList<>(slots.size());
    for (Slot slot : slots) {
      PgType given = types.get(slot.parameter());
      // Text is read by the rules of its cast before the planner sees it.
      PgType type = given.kind == PgType.Kind.TEXT && slot.cast() != null ? slot.cast() : given;
      boolean listed = slot.use() == Use.LIST && type.element != null;
      ParameterType planned = inPlanner(listed ? type.elementOrUnknown() : type);
      marks.add(new Blanks.Mark(slot.parameter(), planned));
    }
    return marks;
  }

  /** Gives each open parameter its inferred type. One that has none is text. */
  public static List<PgType> completed(
      List<PgType> given, List<Slot> slots, Map<Integer, ParameterType> inferred) {
    List<PgType> types = new ArrayList<>(given);
    for (Slot slot : slots) {
      ParameterType found = inferred.get(slot.parameter());
      if (types.get(slot.parameter()) == PgType.UNKNOWN && found != null) {
        PgType type = inProtocol(found);
        types.set(slot.parameter(), slot.use() == Use.LIST ? type.arrayOrTexts() : type);
      }
    }
    types.replaceAll(type -> type == PgType.UNKNOWN ? PgType.TEXT : type);
    return types;
  }

  private static @Nullable ParameterType inPlanner(PgType type) {
    return switch (type.kind) {
      case TEXT, NAMED, OTHER -> type == PgType.UNKNOWN ? null : ParameterType.TEXT;
      case TRUTH -> ParameterType.BOOLEAN;
      case WHOLE -> ParameterType.BIGINT;
      case DECIMAL -> ParameterType.DECIMAL;
      case REAL -> ParameterType.DOUBLE;
      case TIME ->
          type == PgType.DATE
              ? ParameterType.DATE
              : type == PgType.TIMESTAMP ? ParameterType.CLOCK : ParameterType.INSTANT;
      case ARRAY ->
          type.elementOrUnknown().kind == PgType.Kind.WHOLE
              ? ParameterType.BIGINT_ARRAY
              : ParameterType.TEXT_ARRAY;
    };
  }

  private static PgType inProtocol(ParameterType type) {
    return switch (type) {
      case TEXT -> PgType.TEXT;
      case BOOLEAN -> PgType.BOOL;
      case BIGINT -> PgType.INT8;
      case DECIMAL -> PgType.NUMERIC;
      case DOUBLE -> PgType.FLOAT8;
      case DATE -> PgType.DATE;
      case CLOCK -> PgType.TIMESTAMP;
      case INSTANT -> PgType.TIMESTAMPTZ;
      case JSON -> PgType.JSON;
      case TEXT_ARRAY -> PgType._TEXT;
      case BIGINT_ARRAY -> PgType._INT8;
    };
  }
}
