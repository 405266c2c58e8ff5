package io.varve.objects;

import io.varve.base.VarveException;
import java.net.URI;
import java.nio.file.Path;

/** Opens the object store that a node's configuration names. */
public final class ObjectStores {
  private ObjectStores() {}

  /** Takes a directory's path, its {@code file:} URI, or an {@link S3Location}. */
  public static ObjectStore open(String location) {
    return open(location, true);
  }

  /**
   * The same, but a directory is neither made nor written until it is {@link ObjectStore#adopt
   * adopted}.
   */
  public static ObjectStore openExisting(String location) {
    return open(location, false);
  }

  private static ObjectStore open(String location, boolean create) {
    if (location.startsWith("s3://")) {
      S3Location bucket = S3Location.parse(location);
      return new S3ObjectStore(bucket, bucket.credentials());
    }
    if (location.startsWith("file:")) {
      return new DirectoryObjectStore(Path.of(URI.create(location)), create);
    }
    if (location.contains("://")) {
      throw VarveException.badInput("Unknown kind of object storage: " + location);
    }
    return new DirectoryObjectStore(Path.of(location), create);
  }
}
