package io.varve.bench.check;

import java.util.ArrayList;
import java.util.List;

/** Sums over the rows of one hour and lane, which tell any two likely sets of rows apart. */
record Fingerprint(long hour, int lane, long count, long ids, long measure, long generations) {
  static List<Fingerprint> parse(byte[] body) throws WrongAnswer {
    List<Fingerprint> all = new ArrayList<>();
    Rows.forEach(
        body,
        row ->
            all.add(
                new Fingerprint(
                    row.time(),
                    (int) row.number(),
                    row.number(),
                    row.number(),
                    row.number(),
                    row.number())));
    return all;
  }
}
