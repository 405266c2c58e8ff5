package io.varve.query.exec.kernel;

/** Ids of strings that last as long as the groups that hold them. */
public sealed interface KeyIds extends StringIds permits KeyStrings, Vocabulary {
  String text(long id);

  int size();

  @Override
  default int epoch() {
    return 0;
  }
}
