package io.varve.query.function;

import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.values.NestedText;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds elements in an array's text. UNNEST asks for one array's elements in turn, so it remembers
 * where they start. It copies none of them, and does not keep the array alive.
 */
final class ElementFinder {
  private WeakReference<String> last = new WeakReference<>("");

  /** Where the first {@link #known} elements start. */
  private int[] starts = new int[16];

  private int known;

  /** The element that was last reached, and where it starts. */
  private int index;

  private int at;

  /** The element of the first argument that the second counts from 0, if there is one. */
  @Nullable String find(Arguments in) {
    String array = in.getString(0);
    long wanted = in.getLong(1);
    if (wanted < 0) {
      return null;
    }
    if (!last.refersTo(array)) {
      last = new WeakReference<>(array);
      starts[0] = 1;
      known = 1;
      index = 0;
    }
    if (wanted < index || index < known) {
      index = (int) Math.min(wanted, known - 1);
      at = starts[index];
    }
    int end = array.length() - 1;
    while (index < wanted && at < end) {
      if (index + 1 == starts.length && in.mayCache((long) Integer.BYTES * starts.length)) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
      }
      at = NestedText.endOf(array, at) + 1;
      if (++index == known && known < starts.length) {
        starts[known++] = at;
      }
    }
    return at < end ? NestedText.scalar(array, at, NestedText.endOf(array, at)) : null;
  }
}
