package io.varve.query.exec.group;

/** A sum that an average can divide. */
interface Sum extends Accumulator {
  double asDouble(int group);
}
