/** A segment's bytes, in memory or paged from a disk, and the bit fields that they hold. */
package io.varve.segment.bytes;
