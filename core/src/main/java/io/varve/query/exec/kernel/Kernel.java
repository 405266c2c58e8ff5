package io.varve.query.exec.kernel;

import org.jspecify.annotations.Nullable;

/** An expression bound to its input vectors. One thread at a time may use it. */
public interface Kernel {
  /**
   * Evaluates the first rows of the inputs. The result is valid until the next call.
   *
   * @param skip rows whose result nobody reads: they raise no error, and their result is arbitrary
   */
  Cells evaluate(int rows, boolean @Nullable [] skip);
}
