package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Bindings;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.Slots;
import io.varve.segment.KeyCells;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Comparisons and IN lists on a column of strings, turned into codes for each block. Equality and
 * IN are exact. A range only narrows the rows of a sort column, whose codes are in order, so the
 * kernels must still test it.
 */
final class TextFilter extends ValueFilter {
  private String @Nullable [] texts;
  private @Nullable Dictionary lookedUpIn;
  private @Nullable String least;
  private @Nullable String greatest;

  TextFilter(int column, List<Expr> terms, Bindings bindings) {
    super(column);
    Set<String> allowed = null;
    for (Expr term : terms) {
      Set<String> listed = new LinkedHashSet<>();
      for (Value candidate : candidates(term, bindings)) {
        listed.add(candidate.text());
      }
      if (term instanceof Expr.Compare compare && !settles(term) && !listed.isEmpty()) {
        bound(compare.op(), listed.iterator().next());
      } else if (allowed == null) {
        allowed = listed;
      } else {
        allowed.retainAll(listed);
      }
    }
    texts = allowed == null ? null : allowed.toArray(String[]::new);
  }

  private TextFilter(int column, String[] texts) {
    super(column);
    this.texts = texts;
  }

  /** Whether the filter applies a term exactly. */
  static boolean settles(Expr term) {
    return !(term instanceof Expr.Compare compare) || compare.op() == Expr.Compare.Op.EQ;
  }

  private void bound(Expr.Compare.Op op, String text) {
    if (op == Expr.Compare.Op.GT || op == Expr.Compare.Op.GE) {
      least = text;
    } else {
      greatest = text;
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Codes mean the same only in the very same dictionary.
  Verdict bind(Block block) {
    Dictionary dictionary = block.dictionary(column);
    if (texts == null) {
      if (!isSorted(block)) {
        return Verdict.ALL;
      }
      setRange(
          least == null ? 0 : firstAtLeast(dictionary, least),
          greatest == null ? dictionary.size() : firstAtLeast(dictionary, greatest));
    } else if (dictionary != lookedUpIn) {
      lookUp(texts, dictionary);
    }
    return judge(block, block.min(column), block.max(column));
  }

  @Override
  boolean wantStrings(Block block, WantedPages pages) {
    return texts == null
        ? super.wantStrings(block, pages)
        : block.wantTexts(column, List.of(texts), pages);
  }

  private void lookUp(String[] sought, Dictionary dictionary) {
    for (int step = 0; sought.length > 1 && step < Dictionary.TOUCH_STEPS; step++) {
      for (String text : sought) {
        unused += dictionary.touch(text, step);
      }
    }
    long[] codes = new long[sought.length];
    int found = 0;
    for (String text : sought) {
      codes[found] = dictionary.codeOf(text);
      found += codes[found] < 0 ? 0 : 1;
    }
    Arrays.sort(codes, 0, found);
    setMembers(found == codes.length ? codes : Arrays.copyOf(codes, found));
    lookedUpIn = dictionary;
  }

  private boolean isSorted(Block block) {
    for (int position = 0; block.sortColumn(position) >= 0; position++) {
      if (block.sortColumn(position) == column) {
        return true;
      }
    }
    return false;
  }

  private static int firstAtLeast(Dictionary sorted, String text) {
    int from = 0;
    int to = sorted.size();
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (sorted.get(middle).compareTo(text) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  @Override
  boolean isExact() {
    return texts != null;
  }

  @Override
  boolean isEquality() {
    return texts != null && texts.length == 1;
  }

  /** See {@link Dictionary#touch}, for the one value of an equality. */
  long touch(Block block, int step) {
    return texts == null ? 0 : block.dictionary(column).touch(texts[0], step);
  }

  @Override
  long soleValueIn(Block block) {
    return texts == null ? 0 : block.dictionary(column).codeOf(texts[0]);
  }

  @Override
  @Nullable ValueFilter within(long slots) {
    return texts == null
        ? null
        : new TextFilter(
            column,
            Arrays.stream(texts)
                .filter(text -> Slots.contains(slots, Slots.of(text)))
                .toArray(String[]::new));
  }

  @Override
  long slots() {
    if (texts == null) {
      return Slots.ALL;
    }
    long slots = 0;
    for (String text : texts) {
      slots |= Slots.only(Slots.of(text));
    }
    return slots;
  }

  @Override
  @Nullable BitSet cells() {
    if (texts == null) {
      return null;
    }
    BitSet cells = new BitSet();
    for (String text : texts) {
      cells.set(KeyCells.of(text));
    }
    return cells;
  }
}
