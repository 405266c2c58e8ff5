package io.varve.query.function;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;

import io.varve.base.VarveException;
import io.varve.query.plan.Last;
import io.varve.query.plan.ScalarFunction;
import io.varve.schema.Nested;
import io.varve.values.NestedText;
import io.varve.values.NestedWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Functions of JSON values and arrays. The binder gives them only a {@link NestedWriter}'s text.
 */
final class NestedFunctions {
  static final Set<String> INFALLIBLE =
      Set.of("$JSON_VALUE", "$JSON_QUERY", "$ARRAY_LENGTH", "$HAS_ALL", "$HAS_ANY");

  /**
   * Up to so many elements are first searched for in an array's text, which rules out most rows.
   */
  private static final int FEW_ELEMENTS = 8;

  private record Sought(Set<@Nullable String> elements, List<String> spellings) {
    /** The text is held three times, and an element has two strings and an entry in the set. */
    static long bytesOf(String array) {
      return 3L * Character.BYTES * array.length() + 144L * NestedText.length(array, 0);
    }

    static Sought of(String array) {
      List<String> spellings = new ArrayList<>();
      for (int at = 1; at < array.length() - 1; at += spellings.getLast().length() + 1) {
        spellings.add(array.substring(at, NestedText.endOf(array, at)));
      }
      return new Sought(new HashSet<>(NestedText.elements(array)), spellings);
    }

    boolean isIn(String array, boolean all) {
      if (spellings.size() <= FEW_ELEMENTS) {
        int spelled = 0;
        for (String spelling : spellings) {
          spelled += array.contains(spelling) ? 1 : 0;
        }
        if (spelled < (all ? spellings.size() : 1)) {
          return false;
        }
      }
      List<@Nullable String> present = NestedText.elements(array);
      return all
          ? new HashSet<>(present).containsAll(elements)
          : !Collections.disjoint(elements, present);
    }
  }

  private NestedFunctions() {}

  static List<Overload> all() {
    return List.of(
        Overload.of("$NESTED_OF", STRING, List.of(STRING, STRING), NestedFunctions::parse),
        Overload.of(
            "$NESTED_OR_NULL",
            STRING,
            List.of(STRING, STRING),
            (in, out) -> {
              try {
                parse(in, out);
              } catch (VarveException _) {
                // The result stays null.
              }
            }),
        Overload.stateful("$JSON_VALUE", STRING, List.of(STRING, STRING), () -> atPath(true)),
        Overload.stateful("$JSON_QUERY", STRING, List.of(STRING, STRING), () -> atPath(false)),
        Overload.of("$ARRAY", STRING, List.of(STRING), NestedFunctions::array)
            .repeating()
            .acceptingNulls(),
        Overload.of(
            "$ARRAY_LENGTH",
            LONG,
            List.of(STRING),
            (in, out) -> out.setLong(NestedText.length(in.getString(0), 0))),
        Overload.stateful(
            "$ELEMENT",
            STRING,
            List.of(STRING, LONG),
            () -> element(ScalarFunction.Result::setString)),
        Overload.stateful(
            "$ELEMENT",
            LONG,
            List.of(STRING, LONG),
            () -> element((out, text) -> out.setLong(Long.parseLong(text)))),
        Overload.stateful("$HAS_ALL", BOOLEAN, List.of(STRING, STRING), () -> search(true)),
        Overload.stateful("$HAS_ANY", BOOLEAN, List.of(STRING, STRING), () -> search(false)));
  }

  private static void parse(ScalarFunction.Arguments in, ScalarFunction.Result out) {
    set(out, NestedWriter.ofText(Nested.valueOf(in.getString(1)), in.getString(0)));
  }

  private static void array(ScalarFunction.Arguments in, ScalarFunction.Result out) {
    List<@Nullable String> elements = new ArrayList<>();
    for (int i = 1; i < in.count(); i++) {
      elements.add(in.isNull(i) ? null : in.getString(i));
    }
    set(out, NestedWriter.ofElements(Nested.valueOf(in.getString(0)), elements));
  }

  private static ScalarFunction atPath(boolean scalar) {
    Last<JsonPath> paths = new Last<>(JsonPath::new);
    return (in, out) -> {
      String json = in.getString(0);
      int start = paths.of(in, 1).findIn(json);
      if (start != NestedText.ABSENT && !json.startsWith("null", start)) {
        int end = NestedText.endOf(json, start);
        set(out, scalar ? NestedText.scalar(json, start, end) : json.substring(start, end));
      }
    };
  }

  private static ScalarFunction element(BiConsumer<ScalarFunction.Result, String> setter) {
    ElementFinder elements = new ElementFinder();
    return (in, out) -> {
      String text = elements.find(in);
      if (text != null) {
        setter.accept(out, text);
      }
    };
  }

  private static ScalarFunction search(boolean all) {
    Last<Sought> sought = new Last<>(Sought::of, Sought::bytesOf);
    return (in, out) -> out.setBoolean(sought.of(in, 1).isIn(in.getString(0), all));
  }

  private static void set(ScalarFunction.Result out, @Nullable String text) {
    if (text != null) {
      out.setString(text);
    }
  }
}
