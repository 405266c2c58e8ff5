/** Puts the rows of several blocks in order without copying them. */
package io.varve.segment.sort;
