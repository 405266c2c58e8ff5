/** Immutable sorted collections, whose changed copies share what did not change. */
package io.varve.timeline.index;
