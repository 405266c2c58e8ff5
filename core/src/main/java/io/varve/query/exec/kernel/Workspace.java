package io.varve.query.exec.kernel;

/**
 * What all the kernels of one scan share.
 *
 * @param checkIn for a kernel that may be slow to call now and then. It throws to end the scan.
 */
public record Workspace(
    Bindings bindings,
    StringPool strings,
    KeyStrings keyStrings,
    Scratch scratch,
    Runnable checkIn) {
  public Workspace(Bindings bindings, StringPool strings, Scratch scratch, Runnable checkIn) {
    this(bindings, strings, new KeyStrings(), scratch, checkIn);
  }
}
