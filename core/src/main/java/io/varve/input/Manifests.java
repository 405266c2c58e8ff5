package io.varve.input;

import static io.varve.input.DataFiles.MANIFEST;

import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.objects.LakeFolder;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Holds the files at and below each export's manifest to exactly what it lists. */
final class Manifests {
  private static final int MAX_BYTES = 32 << 20;

  private final LakeFolder folder;
  private final Set<String> exports = new HashSet<>();
  private final SortedMap<String, Long> unseenSizes = new TreeMap<>();

  private Manifests(LakeFolder folder) {
    this.folder = folder;
  }

  /**
   * @param data those of {@code all} that would be read
   */
  static void requireAsListed(
      LakeFolder folder, List<LakeFolder.Version> all, List<LakeFolder.Version> data) {
    Manifests manifests = new Manifests(folder);
    all.stream()
        .filter(file -> ("/" + file.name()).endsWith("/" + MANIFEST))
        .filter(file -> !FileKind.isHidden(file.name()))
        .forEach(manifest -> manifests.read(manifest, data));
    data.forEach(manifests::see);
    if (!manifests.unseenSizes.isEmpty()) {
      throw VarveException.badInput(
          "%s is missing, though its export's %s lists it"
              .formatted(folder.uriOf(manifests.unseenSizes.firstKey()), MANIFEST));
    }
  }

  /** Another program's manifest lists no part of an export, and so binds nothing. */
  private void read(LakeFolder.Version manifest, List<LakeFolder.Version> data) {
    String place = folderOf(manifest.name());
    for (JsonNode each : parse(manifest, data).path("files")) {
      if (each.path("path").isString()
          && DataFiles.Exported.of(each.path("path").asString()) != null) {
        exports.add(place);
        unseenSizes.put(place + each.path("path").asString(), each.path("bytes").asLong());
      }
    }
  }

  /** One that is no JSON is another program's only if that program's files lie there too. */
  private JsonNode parse(LakeFolder.Version manifest, List<LakeFolder.Version> data) {
    byte[] text = folder.read(manifest, 0, (int) Math.min(manifest.size(), MAX_BYTES));
    try {
      return Mappers.JSON.readValue(text, JsonNode.class);
    } catch (JacksonException _) {
      String place = folderOf(manifest.name());
      if (data.stream()
          .anyMatch(
              it -> it.name().startsWith(place) && DataFiles.Exported.of(it.name()) == null)) {
        return Mappers.JSON.createObjectNode();
      }
      throw VarveException.badInput(folder.uriOf(manifest.name()) + " is damaged or cut short");
    }
  }

  private void see(LakeFolder.Version file) {
    String name = file.name();
    if (DataFiles.Exported.of(name) != null && !exports.contains(folderOf(name))) {
      throw VarveException.badInput(
          "%s has no %s beside it, so its export did not finish"
              .formatted(folder.uriOf(name), MANIFEST));
    }
    if (isInAnExport(name) && !Objects.equals(unseenSizes.remove(name), file.size())) {
      throw VarveException.badInput(
          "%s is not in the %s of the export that it lies in, or has another size there. Copy the export again to an empty folder, and keep corrected files in a folder of their own"
              .formatted(folder.uriOf(name), MANIFEST));
    }
  }

  private boolean isInAnExport(String path) {
    String place = folderOf(path);
    return exports.contains(place)
        || (!place.isEmpty() && isInAnExport(place.substring(0, place.length() - 1)));
  }

  private static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }
}
