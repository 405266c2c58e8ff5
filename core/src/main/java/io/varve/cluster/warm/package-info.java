/** How a store or a router that has just started gets fast before it takes any load. */
@NullMarked
package io.varve.cluster.warm;

import org.jspecify.annotations.NullMarked;
