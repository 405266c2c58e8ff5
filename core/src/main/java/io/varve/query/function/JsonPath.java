package io.varve.query.function;

import io.varve.values.NestedText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The way to one value within a JSON value. */
public final class JsonPath {
  private static final Pattern STEP =
      Pattern.compile("\\.([^.\\[\\]*'\"]+)|\\.\"([^\"]*)\"|\\['([^']*)']|\\[(-?\\d{1,9})]");

  /** To a member, or without a name to an element. */
  private record Step(@Nullable String quotedName, int index) {}

  private final List<Step> steps = new ArrayList<>();

  /** Throws {@code SQL_INVALID} for text that is no path. */
  public JsonPath(String path) {
    Matcher step = STEP.matcher(path);
    int at = 1;
    for (; at < path.length() && step.region(at, path.length()).lookingAt(); at = step.end()) {
      steps.add(
          IntStream.of(1, 2, 3)
              .mapToObj(step::group)
              .filter(Objects::nonNull)
              .findFirst()
              .map(name -> new Step(NestedText.quoted(name), 0))
              .orElseGet(() -> new Step(null, Integer.parseInt(step.group(4)))));
    }
    if (!path.startsWith("$") || at < path.length()) {
      throw Functions.invalid(
          "A JSON path is like $.user.id, $.items[0] or $['a.b'], without wildcards, and not '"
              + path
              + "'");
    }
  }

  /** Where the value starts, or {@link NestedText#ABSENT}. */
  int findIn(String json) {
    int at = 0;
    for (int i = 0; i < steps.size() && at != NestedText.ABSENT; i++) {
      Step step = steps.get(i);
      at =
          step.quotedName == null
              ? NestedText.element(json, at, step.index)
              : NestedText.member(json, at, step.quotedName);
    }
    return at;
  }
}
