package io.varve.bench.sql;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** One piece of SQL, spelled for Varve and for DuckDB. */
record Twin(String varve, String duck) {
  /** Fills in a form that both dialects share. */
  static Twin both(String form, Twin... parts) {
    return each(form, form, parts);
  }

  static Twin each(String varveForm, String duckForm, Twin... parts) {
    return new Twin(
        varveForm.formatted(Arrays.stream(parts).map(Twin::varve).toArray()),
        duckForm.formatted(Arrays.stream(parts).map(Twin::duck).toArray()));
  }

  static Twin text(Object text) {
    return new Twin(text.toString(), text.toString());
  }

  /** Tells DuckDB the type that Varve infers. */
  Twin typed(String type) {
    return new Twin(varve, "(" + duck + ")::" + type);
  }

  static Twin join(String separator, List<Twin> parts) {
    return new Twin(
        parts.stream().map(Twin::varve).collect(Collectors.joining(separator)),
        parts.stream().map(Twin::duck).collect(Collectors.joining(separator)));
  }
}
