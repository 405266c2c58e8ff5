package io.varve.input;

import io.varve.base.Mappers;
import io.varve.query.sql.SqlPlanner;
import java.io.IOException;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The files that jobs of release 0.4.0 exported name no table, but their manifest has the query.
 */
final class UnmarkedExports {
  /** The query and the columns come before the files. */
  private static final int MANIFEST_START_BYTES = 256 << 10;

  private UnmarkedExports() {}

  static Optional<String> markOf(ByteSource file, InputLayout.Request request) throws IOException {
    DataFiles.Exported part = DataFiles.Exported.of(file.name());
    if (part == null) {
      return Optional.empty();
    }
    return queryIn(file.startOfManifest(MANIFEST_START_BYTES), part)
        .flatMap(
            sql -> SqlPlanner.tableExportedBy(sql, request.provenance().table(), request.table()))
        .map(Provenance::cautiousMarkOf);
  }

  /** Empty for the manifest of another export. */
  private static Optional<String> queryIn(byte[] manifest, DataFiles.Exported part) {
    String query = null;
    try (JsonParser parser = Mappers.JSON.createParser(manifest)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        String key = token == JsonToken.VALUE_STRING ? parser.currentName() : null;
        if ("query".equals(key)) {
          query = parser.getString();
        } else if ("path".equals(key)) {
          DataFiles.Exported listed = DataFiles.Exported.of(parser.getString());
          return Optional.ofNullable(query)
              .filter(_ -> listed != null && listed.export().equals(part.export()));
        }
      }
    } catch (JacksonException _) {
      // It is cut short, or another program's.
    }
    return Optional.empty();
  }
}
