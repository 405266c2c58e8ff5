package io.varve.query.exec.kernel;

/**
 * What all the kernels of one scan share.
 *
 * @param checkIn for a kernel that may be slow to call now and then. It throws to end the scan.
 */
public record Workspace(
    Bindings bindings,
    StringPool strings,
    KeyIds keyStrings,
    Scratch scratch,
    Runnable checkIn,
    SharedValues memory,
    Meter meter) {
  /** For a second table of groups in the same scan. */
  public Workspace withOwnKeys() {
    return new Workspace(bindings, strings, new KeyStrings(), scratch, checkIn, memory, meter);
  }
}
