package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.StringPool;
import io.varve.query.plan.Rational;
import io.varve.rpc.Wire;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** SUM of the decimals that no long holds, which come and go as {@link Rational#text}. */
final class RationalSum implements Accumulator {
  /** About what a decimal takes apart from its digits, with its share of a {@link Rational}. */
  private static final int BYTES_A_DECIMAL = 120;

  private final LongFunction<String> terms;
  private final StringPool strings;
  private @Nullable Rational[] sums = {};
  private long sumBytes;

  /** {@code terms} gives the text for an argument's id. */
  RationalSum(LongFunction<String> terms, StringPool strings) {
    this.terms = terms;
    this.strings = strings;
  }

  @Override
  public void grow(int capacity) {
    sums = Arrays.copyOf(sums, capacity);
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    long[] factors = operands.factors();
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        Rational term = Rational.ofText(terms.apply(operands.values()[row]));
        addTo(
            groupOfRow[row], factors == null ? term : term.multiply(Rational.of(factors[row], 0)));
      }
    }
  }

  private void addTo(int group, Rational term) {
    Rational sum = sums[group];
    Rational next = sum == null ? term : sum.add(term);
    sums[group] = next;
    sumBytes += bytesOf(next) - (sum == null ? 0 : bytesOf(sum));
  }

  private static long bytesOf(Rational sum) {
    return bytesOf(sum.dividend())
        + (sum.divisor().compareTo(BigDecimal.ONE) == 0 ? 0 : bytesOf(sum.divisor()));
  }

  private static long bytesOf(BigDecimal number) {
    return BYTES_A_DECIMAL + number.precision() / 2L;
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      Rational sum = sums[group];
      out.writeBoolean(sum != null);
      if (sum != null) {
        Wire.writeString(out, sum.text());
      }
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      if (in.readBoolean()) {
        addTo(group, Rational.ofText(Wire.readString(in)));
      }
    }
  }

  @Override
  public void results(int from, int groups, Cells out) {
    boolean[] nulls = out.writableNulls(0);
    for (int i = 0; i < groups; i++) {
      Rational sum = sums[from + i];
      nulls[i] = sum == null;
      out.values[i] = sum == null ? 0 : strings.idOf(sum.text());
    }
  }

  @Override
  public long bytes() {
    return (long) sums.length * Integer.BYTES + sumBytes;
  }
}
