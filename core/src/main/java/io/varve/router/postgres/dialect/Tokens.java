package io.varve.router.postgres.dialect;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * One statement's tokens.
 *
 * @param source the text that was sent, which may hold other statements too
 */
public record Tokens(String source, List<Token> list) {
  private static final Token END = new Token(Token.Kind.END, "", 0, 0);

  /** There is an end on either side. */
  public Token get(int index) {
    return index >= 0 && index < list.size() ? list.get(index) : END;
  }

  public int size() {
    return list.size();
  }

  public Tokens from(int index) {
    return new Tokens(source, list.subList(index, list.size()));
  }

  public String text() {
    return list.isEmpty() ? "" : source.substring(list.getFirst().start(), list.getLast().end());
  }

  /** The highest {@code $n}. */
  public int parameters() {
    int count = 0;
    for (Token token : list) {
      if (token.kind() == Token.Kind.PARAMETER) {
        count = Math.max(count, token.parameter() + 1);
      }
    }
    return count;
  }

  /** For each token, the place of the bracket that it lies in or closes, or -1. */
  int[] openings() {
    int[] openings = new int[list.size()];
    int open = -1;
    for (int i = 0; i < openings.length; i++) {
      openings[i] = open;
      if (get(i).is("(") || get(i).is("[")) {
        open = i;
      } else if (open >= 0 && (get(i).is(")") || get(i).is("]"))) {
        open = openings[open];
      }
    }
    return openings;
  }

  /**
   * For each token and the end, the place after it, or after the brackets or the CASE that it
   * opens.
   */
  int[] groupEnds() {
    int[] ends = new int[list.size() + 1];
    Deque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < ends.length; i++) {
      ends[i] = Math.min(i + 1, list.size());
      if (get(i).is("(") || get(i).is("[") || get(i).is("case")) {
        open.push(i);
      } else if (!open.isEmpty() && (get(i).is(")") || get(i).is("]") || get(i).is("end"))) {
        ends[open.pop()] = i + 1;
      }
    }
    return ends;
  }

  public TokenReader readerAt(int index) {
    return new TokenReader(this, index);
  }
}
