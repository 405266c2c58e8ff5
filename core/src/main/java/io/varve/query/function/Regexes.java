package io.varve.query.function;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Last;
import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Result;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;

/** Functions of Java regular expressions, with a bound on the work that one match may do. */
final class Regexes {
  /** A step is a character read. A job has no timeout, so it needs this bound too. */
  static final int MAX_STEPS = 1_000_000;

  /** A pattern may make a few {@link RegexChoices} for each character. */
  private static final int MAX_CHOICES = 4 * MAX_STEPS;

  private static final int STEPS_A_CHECK = 256;

  private static final int FEW_REFERENCES = 16;
  private static final int LONG_PATTERN = 1024;

  private static final int BYTES_PER_LITERAL = 16;

  /** A class has a table of 256 bytes, and a choice gets a lookahead. */
  private static final int BYTES_PER_OPERATOR = 256;

  private static final String OPERATORS = "\\[](){}.*+?^$|";
  private static final long MAX_PATTERN_BYTES = 16 << 20;

  private Regexes() {}

  static List<Overload> all() {
    return List.of(
        Overload.stateful(
            "REGEXP_LIKE",
            BOOLEAN,
            List.of(STRING, STRING),
            () -> matching((matcher, _, out) -> out.setBoolean(matcher.find()))),
        Overload.stateful(
                "REGEXP_EXTRACT",
                STRING,
                List.of(STRING, STRING, LONG),
                () -> matching(Regexes::extract))
            .requiring(2),
        Overload.stateful(
            "REGEXP_REPLACE",
            STRING,
            List.of(STRING, STRING, STRING),
            () -> matching(Regexes::replace)));
  }

  private interface Match {
    void apply(Matcher matcher, Arguments in, Result out);
  }

  private static ScalarFunction matching(Match code) {
    Last<Pattern> pattern = new Last<>(Regexes::compile, Regexes::bytesOf);
    return (in, out) -> {
      try {
        Matcher matcher = pattern.of(in, 1).matcher(new Metered(in));
        code.apply(matcher.useTransparentBounds(true), in, out);
      } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
        throw Functions.invalid("Regular expression '" + in.getString(1) + "': " + e.getMessage());
      } catch (StackOverflowError e) {
        throw tooCostly();
      }
    };
  }

  private static long bytesOf(String regex) {
    return regex
        .chars()
        .mapToLong(c -> OPERATORS.indexOf(c) < 0 ? BYTES_PER_LITERAL : BYTES_PER_OPERATOR)
        .sum();
  }

  private static Pattern compile(String regex) {
    if (bytesOf(regex) > MAX_PATTERN_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "A regular expression of %d characters needs more memory than the limit of %d bytes"
              .formatted(regex.length(), MAX_PATTERN_BYTES));
    }
    try {
      // The JDK prepares a pattern that starts with a literal in time that grows with its square.
      String quick = regex.length() > LONG_PATTERN ? "(?:)" + regex : regex;
      Pattern plain = Pattern.compile(quick);
      String marked = RegexChoices.marked(quick);
      return marked.equals(quick) ? plain : Pattern.compile(marked);
    } catch (PatternSyntaxException e) {
      throw Functions.invalid("Bad regular expression '" + regex + "': " + e.getDescription());
    }
  }

  private static void extract(Matcher matcher, Arguments in, Result out) {
    int group = in.count() > 2 ? Math.clamp(in.getLong(2), -1, Integer.MAX_VALUE) : 0;
    String found = matcher.find() ? matcher.group(group) : null;
    if (found != null) {
      out.setString(found);
    }
  }

  private static void replace(Matcher matcher, Arguments in, Result out) {
    StringBuilder result = new StringBuilder();
    long references = in.getString(2).chars().filter(c -> c == '$').count();
    String text = in.getString(0);
    while (matcher.find()) {
      // The JDK tries an empty match between the halves of an emoji too.
      if (matcher.start() < text.length()
          && Character.isLowSurrogate(text.charAt(matcher.start()))) {
        continue;
      }
      // A replacement is built whole before it can be measured, and each $ may copy a group.
      if (references > FEW_REFERENCES) {
        StringFunctions.checkLength(
            (double) references * longestGroup(matcher) / FEW_REFERENCES, "REGEXP_REPLACE");
      }
      matcher.appendReplacement(result, in.getString(2));
      StringFunctions.checkLength(result.length(), "REGEXP_REPLACE");
    }
    out.setString(matcher.appendTail(result).toString());
  }

  private static int longestGroup(Matcher matcher) {
    return IntStream.rangeClosed(0, matcher.groupCount())
        .map(group -> matcher.end(group) - matcher.start(group))
        .max()
        .orElse(0);
  }

  static VarveException tooCostly() {
    return new VarveException(
        ErrorCode.TOO_LARGE,
        "A regular expression backtracks too much: the limit is " + MAX_STEPS + " steps a value");
  }

  /** The first argument, which counts a matcher's steps and choices. */
  private static final class Metered implements CharSequence {
    private final Arguments in;
    private final String text;
    private int steps;
    private int choices;

    Metered(Arguments in) {
      this.in = in;
      this.text = in.getString(0);
    }

    private void check(int count, int most) {
      if (count > most) {
        throw tooCostly();
      }
      if (count % STEPS_A_CHECK == 0) {
        in.checkIn();
      }
    }

    @Override
    public char charAt(int index) {
      check(++steps, MAX_STEPS);
      return text.charAt(index);
    }

    @Override
    public int length() {
      check(++choices, MAX_CHOICES);
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
