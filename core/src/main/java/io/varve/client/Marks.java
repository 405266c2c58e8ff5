package io.varve.client;

import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a table remembers of producers for 7 days. A producer with one empty batch is a mark, which
 * a command on any machine can find.
 */
record Marks(Api api, String table, FileBatches batches) implements LoadTurn.Producers {
  private static final Pattern EXPECTED_SEQ = Pattern.compile("expected seq is (\\d+)");

  boolean has(String producer) {
    return nextSeq(producer) > 0;
  }

  void set(String producer) {
    raise(producer, 1);
  }

  /**
   * Takes a producer's batch for an owner, and says whether it is that owner's. The table keeps a
   * batch's hash, so a blank line of spaces and tabs can tell owners apart.
   */
  @Override
  public boolean claim(String producer, long seq, String owner) {
    String blank = Long.toBinaryString(Digests.of(owner)).replace('0', ' ').replace('1', '\t');
    try {
      api.postRows(
          path(producer, seq), "application/x-ndjson", blank.getBytes(StandardCharsets.UTF_8));
      return true;
    } catch (VarveException refusal) {
      if (EXPECTED_SEQ.matcher(refusal.getMessage()).find()) {
        return false;
      }
      throw refusal;
    }
  }

  /** Sends empty batches until a producer has so many. */
  void raise(String producer, int count) {
    for (long seq = nextSeq(producer); seq < count; seq++) {
      api.postRows(path(producer, seq), batches.emptyBody());
    }
  }

  /** A batch that skips ahead is refused with the number that was expected. */
  @Override
  public long nextSeq(String producer) {
    try {
      api.postRows(path(producer, Integer.MAX_VALUE), batches.emptyBody());
    } catch (VarveException refusal) {
      Matcher expected = EXPECTED_SEQ.matcher(refusal.getMessage());
      if (expected.find()) {
        return Long.parseLong(expected.group(1));
      }
      throw refusal;
    }
    throw new VarveException(ErrorCode.INTERNAL, "The cluster took a batch out of order");
  }

  String path(String producer, long seq) {
    return Api.tablePath(table) + "/append?producer=" + producer + "&seq=" + seq;
  }
}
