package io.varve.objects;

import java.io.IOException;

/** The cause of a download that failed at this node's end, and says nothing of object storage. */
public final class LocalDiskException extends IOException {
  private static final long serialVersionUID = 1;

  LocalDiskException(Exception cause) {
    super(cause.getMessage(), cause);
  }
}
