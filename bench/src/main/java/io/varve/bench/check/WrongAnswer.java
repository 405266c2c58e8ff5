package io.varve.bench.check;

/** Ends the reading of an answer that is wrong. */
final class WrongAnswer extends Exception {
  private final Flaw flaw;

  WrongAnswer(String why) {
    this(Flaw.MALFORMED, why);
  }

  WrongAnswer(Flaw flaw, String why) {
    super(why);
    this.flaw = flaw;
  }

  Flaw flaw() {
    return flaw;
  }
}
