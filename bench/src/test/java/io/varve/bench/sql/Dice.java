package io.varve.bench.sql;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Two streams of choices. Queries from one {@code shape} seed differ only in their literals, so all
 * but the first of them come from the plan cache.
 */
record Dice(Random shape, Random values) {
  <T> T form(List<T> forms) {
    return forms.get(shape.nextInt(forms.size()));
  }

  String form(String... forms) {
    return form(List.of(forms));
  }

  <T> T value(List<T> choices) {
    return choices.get(values.nextInt(choices.size()));
  }

  boolean oneIn(int odds) {
    return shape.nextInt(odds) == 0;
  }

  List<Twin> some(int least, int most, Supplier<Twin> part) {
    return Stream.generate(part).limit(shape.nextInt(least, most + 1)).toList();
  }
}
