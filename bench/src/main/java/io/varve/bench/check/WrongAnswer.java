package io.varve.bench.check;

/** An answer that is wrong on its face, whatever the data. */
final class WrongAnswer extends Exception {
  WrongAnswer(String why) {
    super(why);
  }
}
