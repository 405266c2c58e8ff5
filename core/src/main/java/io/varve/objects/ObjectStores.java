package io.varve.objects;

import io.varve.base.VarveException;
import java.net.URI;
import java.nio.file.Path;

/** Opens the object store that a node's configuration names. */
public final class ObjectStores {
  private ObjectStores() {}

  /** Takes a directory's path or its {@code file:} URI. */
  public static ObjectStore open(String location) {
    if (location.startsWith("file:")) {
      return new DirectoryObjectStore(Path.of(URI.create(location)));
    }
    if (location.contains("://")) {
      throw VarveException.badInput("Unknown kind of object storage: " + location);
    }
    return new DirectoryObjectStore(Path.of(location));
  }
}
