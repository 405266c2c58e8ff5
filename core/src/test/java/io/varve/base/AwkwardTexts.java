package io.varve.base;

import java.util.List;
import java.util.random.RandomGenerator;

/** Texts of the kinds that break code which cuts, quotes or encodes them. */
public final class AwkwardTexts {
  private static final List<String> PIECES =
      List.of("\ud83d\ude00", "\ud83d\ude00", "\ud83d", "\ude00", "\0", "\r", "%s", "é", "\uffff");
  private static final List<Integer> COUNTS = List.of(1, 40, 300, 1_100, 2_100);

  private AwkwardTexts() {}

  /** A run of one piece, at an odd or an even place, so that any cut falls inside one of them. */
  public static String next(RandomGenerator random) {
    return "(x".substring(0, random.nextInt(3))
        + PIECES
            .get(random.nextInt(PIECES.size()))
            .repeat(COUNTS.get(random.nextInt(COUNTS.size())));
  }
}
