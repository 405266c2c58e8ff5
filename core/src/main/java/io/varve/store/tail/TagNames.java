package io.varve.store.tail;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * What never changes of a block's tags, in flat arrays. A query on all keys looks at every tag, and
 * hundreds of tasks make tens of thousands.
 */
public record TagNames(long[] tasks, long[] origins, long[] seqs) {
  /**
   * Names a set of tags in 128 bits, whichever blocks they lie in and whether or not they are
   * committed.
   */
  public record Digest(long high, long low) {
    public static final Digest NONE = new Digest(0, 0);

    public Digest plus(Digest other) {
      return new Digest(high + other.high, low + other.low);
    }
  }

  static TagNames of(List<TailBlock.Tag> tags) {
    var names = new TagNames(new long[tags.size()], new long[tags.size()], new long[tags.size()]);
    for (int i = 0; i < tags.size(); i++) {
      TailBlock.Tag tag = tags.get(i);
      names.tasks[i] = tag.origin().task;
      names.origins[i] = tag.origin().origin;
      names.seqs[i] = tag.seq();
    }
    return names;
  }

  public Digest digest(boolean[] visible) {
    long high = 0;
    long low = 0;
    for (int i = 0; i < visible.length; i++) {
      if (visible[i]) {
        high += HashCommon.murmurHash3(HashCommon.murmurHash3(~origins[i]) + seqs[i]);
        low += HashCommon.murmurHash3(HashCommon.murmurHash3(~seqs[i]) - origins[i]);
      }
    }
    return new Digest(high, low);
  }
}
