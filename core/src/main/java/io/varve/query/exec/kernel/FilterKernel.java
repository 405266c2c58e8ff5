package io.varve.query.exec.kernel;

import io.varve.base.VarveException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The terms of a filter, in order. Unlike in AND, a null drops a row at once. So no term runs on a
 * row that an earlier one excludes, which keeps other tenants' values out of error messages.
 *
 * <p>A term that fails goes last, since a later one may exclude the row. So the order in which
 * terms are written, or in which a reader applies them, does not decide whether a query fails.
 *
 * @param early whether the filter is applied again later. Terms that still fail are left for then.
 */
record FilterKernel(List<Kernel> terms, Cells out, boolean[] dropped, boolean early)
    implements Kernel {
  @Override
  public Cells evaluate(int rows, boolean @Nullable [] skip) {
    Masks.copy(skip, dropped, rows);
    int done = 0;
    int failures = 0;
    while (done < terms.size()) {
      try {
        terms.get(done).evaluate(rows, dropped).flagUntrue(dropped, rows, dropped);
        done++;
        failures = 0;
      } catch (VarveException failure) {
        boolean allFail = ++failures == terms.size() - done;
        if (!failure.code().isOfValues() || (allFail && !early)) {
          throw failure;
        }
        if (allFail) {
          break;
        }
        terms.add(terms.remove(done));
      }
    }
    out.nulls = null;
    for (int row = 0; row < rows; row++) {
      out.values[row] = dropped[row] ? 0 : 1;
    }
    return out;
  }
}
