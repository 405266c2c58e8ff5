package io.varve.bench.chaos;

import io.varve.bench.check.Flaw;

/** What a chaos run checks. The first five are Varve's promises. */
enum Promise {
  NEVER_LOST("an acknowledged append is never lost"),
  COUNTED_ONCE("a query counts each row at most once"),
  ONE_VERSION("a query sees all of an interval's old version or all of the new"),
  VISIBLE_IN_TIME("acknowledged rows are visible within 5 s, unless nodes are cut off"),
  WITHOUT_QUORUM("without quorum, writes get 503 within 10 s and queries go on with live rows"),
  IN_ORDER("answers are well formed, hold a prefix of each source, and never go back a commit"),
  QUERIES_SPARED("no query fails because one store, writer, worker or replica died or paused"),
  REPLACES_SUCCEED("every replace succeeds"),
  RESUMES("everything resumes by itself, and no node exits unasked"),
  FILES_INTACT("verify finds no fault, and stores that start empty give exact totals");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  String text() {
    return text;
  }

  static Promise brokenBy(Flaw flaw) {
    return switch (flaw) {
      case LOST -> NEVER_LOST;
      case DOUBLED -> COUNTED_ONCE;
      case MIXED -> ONE_VERSION;
      case MISSING -> VISIBLE_IN_TIME;
      case OUT_OF_ORDER, MALFORMED -> IN_ORDER;
    };
  }
}
