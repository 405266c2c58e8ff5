package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.Transform;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * NDJSON is read by the paths that suit its first row. This finds later rows that were exported
 * with {@link ExportedPaths other paths}.
 */
final class JoinedExports {
  static final String OTHER_PATHS =
      "it was exported from columns that had other paths than those of the first row: send each export in a file or a request of its own";

  private static final byte[] KEY = ("\"" + Transform.EXPORT_MARK.name() + "\":\"").getBytes(UTF_8);

  private final Provenance provenance;
  private final boolean startsWithExport;
  private final String ending;

  JoinedExports(InputLayout layout, @Nullable String firstMark) {
    provenance = layout.provenance();
    startsWithExport = tellsItsPaths(firstMark);
    ending =
        firstMark != null && startsWithExport
            ? ExportedPaths.endingOf(firstMark)
            : ExportedPaths.addTo("", layout.table());
  }

  boolean hasOtherPaths(byte[] line, int offset, int length) {
    String mark = markAtEnd(line, offset, offset + length);
    if (mark == null && startsWithExport) {
      mark = markAnywhere(line, offset, length);
    }
    return mark != null && tellsItsPaths(mark) && !ExportedPaths.endingOf(mark).equals(ending);
  }

  private boolean tellsItsPaths(@Nullable String mark) {
    return Provenance.namesATable(mark) && provenance.said() != RowKind.EVENTS;
  }

  /** An export writes it there, so events need not be parsed twice. */
  private static @Nullable String markAtEnd(byte[] line, int start, int end) {
    int quote = end - (line[end - 1] == '\r' ? "\"}\r" : "\"}").length();
    if (quote <= start || line[quote] != '"') {
      return null;
    }
    int from = quote;
    while (from > start && line[from - 1] != '"') {
      from--;
    }
    return from - start > KEY.length
            && Arrays.equals(line, from - KEY.length, from, KEY, 0, KEY.length)
        ? new String(line, from, quote - from, UTF_8)
        : null;
  }

  /** For an export that another program has written again. */
  private static @Nullable String markAnywhere(byte[] line, int offset, int length) {
    try {
      return TextInput.markOfJson(
          new ByteArrayInputStream(line, offset, length), length, new ArrayList<>());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }
}
