package io.varve.query.exec.kernel;

/** What all the kernels of one scan share. */
public record Workspace(
    Bindings bindings, StringPool strings, KeyStrings keyStrings, Scratch scratch) {
  public Workspace(Bindings bindings, StringPool strings, Scratch scratch) {
    this(bindings, strings, new KeyStrings(), scratch);
  }
}
