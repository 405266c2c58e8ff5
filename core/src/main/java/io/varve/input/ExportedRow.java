package io.varve.input;

import io.varve.schema.FieldPaths;
import io.varve.schema.Transform;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;

/**
 * Compares a row of an export to NDJSON with the paths that a table reads. An export spells out its
 * nulls, so any one row shows where all have their values.
 */
final class ExportedRow {
  private final JsonParser parser;
  private final BitSet found = new BitSet();
  private boolean hasUnread;

  private ExportedRow(JsonParser parser) {
    this.parser = parser;
  }

  /** False if the row lacks a column's path, and has another at which that value might be. */
  static boolean suits(InputLayout layout, InputStream text, int bytes) throws IOException {
    try (JsonParser parser =
        JsonRowReader.parsersFor(bytes).createParser(ObjectReadContext.empty(), text)) {
      var row = new ExportedRow(parser);
      parser.nextToken();
      row.visit(layout.paths());
      return !row.hasUnread
          || layout.paths().columns().filter(layout::needsField).allMatch(row.found::get);
    } catch (JacksonIOException unreadable) {
      throw unreadable.getCause();
    } catch (JacksonException _) {
      return false;
    }
  }

  private void visit(@Nullable FieldPaths place) {
    JsonToken start = parser.currentToken();
    if (place != null && place.column() != FieldPaths.NO_COLUMN) {
      found.set(place.column());
      parser.skipChildren();
    } else if (place != null && start == JsonToken.START_OBJECT) {
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        parser.nextToken();
        if (key.equals(Transform.EXPORT_MARK.name())) {
          parser.skipChildren();
        } else {
          visit(place.member(key));
        }
      }
    } else if (place != null && start == JsonToken.START_ARRAY) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        visit(place.element(index));
      }
    } else {
      hasUnread = true;
      parser.skipChildren();
    }
  }
}
