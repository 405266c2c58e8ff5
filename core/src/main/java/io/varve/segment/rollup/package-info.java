/** Chooses rollups and computes them on the heap. */
package io.varve.segment.rollup;
