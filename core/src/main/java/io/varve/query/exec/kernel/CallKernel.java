package io.varve.query.exec.kernel;

import io.varve.base.Texts;
import io.varve.query.plan.ScalarFunction;
import io.varve.schema.ColumnType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Calls a function for each row. If the only argument that varies is a string, it calls it once for
 * each distinct string instead. If that argument is of another type, it calls it once for each run
 * of equal values.
 */
final class CallKernel
    implements Kernel, ScalarFunction.Arguments, ScalarFunction.Columns, ScalarFunction.Result {
  /** One call may take milliseconds, so a batch of them is too long to go unchecked. */
  private static final int CALLS_BETWEEN_CHECKS = 32;

  /** So few such strings fill the memory that each is checked, however seldom a call runs. */
  private static final int LONG_STRING_CHARS = 16 << 10;

  private static final int NO_ARGUMENT = -1;
  private static final byte UNKNOWN = 0;
  private static final byte KNOWN = 1;
  private static final byte KNOWN_NULL = 2;

  private final ScalarFunction function;
  private final List<Kernel> arguments;
  private final List<ColumnType> types;
  private final StringPool strings;
  private final Cells out;
  private final Runnable checkIn;
  private final SharedValues memory;
  private final Meter meter;
  private final Cells[] inputs;
  private final int memoArgument;
  private final int runArgument;

  private byte[] memoStates = {};
  private long[] memoValues = {};
  private int memoEpoch;

  private final boolean[] left;
  private boolean batched = true;
  private int rows;
  private int currentRow;
  private int calls;
  private boolean resultMissing;
  private long result;

  CallKernel(
      ScalarFunction function,
      List<Kernel> arguments,
      List<ColumnType> types,
      Workspace workspace) {
    this.checkIn = workspace.checkIn();
    this.memory = workspace.memory();
    this.meter = workspace.meter();
    this.function = function;
    this.arguments = arguments;
    this.types = types;
    this.strings = workspace.strings();
    this.out = workspace.scratch().cells();
    this.left = workspace.scratch().mask();
    this.inputs = new Cells[arguments.size()];
    int varying = soleVarying(arguments);
    boolean text = varying != NO_ARGUMENT && types.get(varying) == ColumnType.STRING;
    this.memoArgument = text ? varying : NO_ARGUMENT;
    this.runArgument = text ? NO_ARGUMENT : varying;
  }

  private static int soleVarying(List<Kernel> arguments) {
    int found = NO_ARGUMENT;
    for (int i = 0; i < arguments.size(); i++) {
      if (!(arguments.get(i) instanceof Constant)) {
        if (found != NO_ARGUMENT) {
          return NO_ARGUMENT;
        }
        found = i;
      }
    }
    return found;
  }

  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = arguments.get(i).evaluate(rows, skip);
    }
    if (memoArgument != NO_ARGUMENT) {
      prepareMemo();
    }
    if (batched && rows > 0 && evaluateAtOnce(rows, skip)) {
      return out;
    }
    boolean[] nulls = out.writableNulls(0);
    boolean anyNull = false;
    Cells runs = runArgument == NO_ARGUMENT ? null : inputs[runArgument];
    int computed = -1;
    for (int row = 0; row < rows; row++) {
      if (skip == null || !skip[row]) {
        if (runs == null
            || computed < 0
            || runs.values[row] != runs.values[computed]
            || runs.isNull(row) != runs.isNull(computed)) {
          computeOrRecall(row);
          computed = row;
        }
        out.values[row] = result;
        nulls[row] = resultMissing;
        anyNull |= resultMissing;
      }
    }
    out.nulls = anyNull ? nulls : null;
    return out;
  }

  private boolean evaluateAtOnce(int count, boolean @Nullable [] skip) {
    rows = count;
    out.nulls = skip;
    for (Cells input : inputs) {
      out.nullWhere(out.nulls, input.nulls, rows);
    }
    if (out.nulls == null) {
      Arrays.fill(left, 0, rows, false);
    } else {
      System.arraycopy(out.nulls, 0, left, 0, rows);
    }
    batched = function.applyToAll(this, out.values, left);
    for (int row = 0; batched && row < rows; row++) {
      if (left[row] && !out.isNull(row)) {
        computeOrRecall(row);
        out.values[row] = result;
        if (resultMissing) {
          out.writableNulls(rows)[row] = true;
        }
      }
    }
    return batched;
  }

  private void prepareMemo() {
    if (memoEpoch != strings.epoch()) {
      memoEpoch = strings.epoch();
      Arrays.fill(memoStates, UNKNOWN);
    }
    if (memoStates.length < strings.size()
        && meter.mayCache((1L + Long.BYTES) * (2L * strings.size() - memoStates.length))) {
      memoStates = Arrays.copyOf(memoStates, 2 * strings.size());
      memoValues = Arrays.copyOf(memoValues, memoStates.length);
    }
  }

  private void computeOrRecall(int row) {
    if (memoArgument == NO_ARGUMENT
        || inputs[memoArgument].isNull(row)
        || inputs[memoArgument].values[row] >= memoStates.length) {
      compute(row);
      return;
    }
    int id = (int) inputs[memoArgument].values[row];
    if (memoStates[id] == UNKNOWN) {
      compute(row);
      memoStates[id] = resultMissing ? KNOWN_NULL : KNOWN;
      memoValues[id] = result;
    } else {
      resultMissing = memoStates[id] == KNOWN_NULL;
      result = memoValues[id];
    }
  }

  private void compute(int row) {
    if (calls++ % CALLS_BETWEEN_CHECKS == 0) {
      checkIn.run();
    }
    currentRow = row;
    resultMissing = true;
    if (function.acceptsNulls() || !anyArgumentIsNull()) {
      function.apply(this, this);
    }
  }

  private boolean anyArgumentIsNull() {
    for (Cells input : inputs) {
      if (input.isNull(currentRow)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void checkIn() {
    checkIn.run();
  }

  @Override
  public <T> T kept(Object key, Supplier<T> maker, ToLongFunction<T> weigher) {
    return memory.shared(key, maker, weigher);
  }

  @Override
  public boolean mayCache(long bytes) {
    return meter.mayCache(bytes);
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public long[] values(int index) {
    return inputs[index].values;
  }

  @Override
  public String text(long value) {
    return strings.text(value);
  }

  @Override
  public long valueOf(String text) {
    setString(text);
    return result;
  }

  @Override
  public boolean[] nulls() {
    return out.writableNulls(rows);
  }

  @Override
  public ScalarFunction.Arguments at(int row) {
    currentRow = row;
    return this;
  }

  @Override
  public int count() {
    return inputs.length;
  }

  @Override
  public boolean isNull(int index) {
    return inputs[index].isNull(currentRow);
  }

  @Override
  public long getLong(int index) {
    return inputs[index].values[currentRow];
  }

  @Override
  public double getDouble(int index) {
    long bits = getLong(index);
    return types.get(index) == ColumnType.DOUBLE ? Double.longBitsToDouble(bits) : (double) bits;
  }

  @Override
  public String getString(int index) {
    return strings.text(getLong(index));
  }

  @Override
  public int getLength(int index) {
    return strings.length(getLong(index));
  }

  @Override
  public void setLong(long value) {
    result = value;
    resultMissing = false;
  }

  @Override
  public void setDouble(double value) {
    setLong(Double.doubleToRawLongBits(value));
  }

  @Override
  public void setBoolean(boolean value) {
    setLong(value ? 1 : 0);
  }

  @Override
  public void setString(String value) {
    setLong(strings.idOf(Texts.storable(value)));
    if (value.length() >= LONG_STRING_CHARS) {
      checkIn.run();
    }
  }
}
