/** Times the query engine alone, on one thread, over what one store would hold. */
package io.varve.bench.scan;
