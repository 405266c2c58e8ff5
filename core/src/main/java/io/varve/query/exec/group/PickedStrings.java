package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.KeyStrings;

/** The strings that some of a scan's groups need, numbered anew from 0. */
final class PickedStrings {
  private final KeyStrings all;

  /** By old id: the new one plus one, or 0. */
  private final int[] newIds;

  private final int[] picked;
  private int count;

  PickedStrings(KeyStrings all) {
    this.all = all;
    newIds = new int[all.size()];
    picked = new int[all.size()];
  }

  int pick(int id) {
    if (newIds[id] == 0) {
      picked[count] = id;
      newIds[id] = ++count;
    }
    return newIds[id] - 1;
  }

  /** Writes them for {@link KeyStrings#merge}, and starts again with none. */
  void drainTo(ByteBuf out) {
    all.write(picked, count, out);
    for (; count > 0; count--) {
      newIds[picked[count - 1]] = 0;
    }
  }
}
