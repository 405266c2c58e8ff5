/** What clients sent and got during a run, and the checks of that record after it. No I/O. */
package io.varve.bench.check;
