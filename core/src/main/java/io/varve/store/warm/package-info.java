/** A store's warm-up, and the scans that it keeps for those of others. */
@NullMarked
package io.varve.store.warm;

import org.jspecify.annotations.NullMarked;
