package io.varve.meta.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.objects.MemoryObjectStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessTest {
  private static final long PAST_KEEP = Witness.KEEP.toMillis() + 1;

  private final VirtualLoop clock = new VirtualLoop();
  private Runnable beforeNextPut = () -> {};
  private boolean loseNextReply;
  private final MemoryObjectStore objects =
      new MemoryObjectStore(clock) {
        @Override
        public boolean putIfAbsent(String key, byte[] contents) {
          Runnable interruption = beforeNextPut;
          beforeNextPut = () -> {};
          interruption.run();
          boolean created = super.putIfAbsent(key, contents);
          if (loseNextReply) {
            loseNextReply = false;
            throw new VarveException(ErrorCode.UNAVAILABLE, "timed out");
          }
          return created;
        }
      };
  private final Witness witness = new Witness(objects, clock);

  private Witness.Claim lead(long term, Position logEnd) {
    return requireNonNull(witness.claim(0, term, logEnd, false));
  }

  private static void advance(Witness.Claim claim, long from, long to) {
    for (long index = from; index <= to; index++) {
      assertThat(
              claim.advance(
                  new Position(claim.term(), index),
                  index,
                  List.of(new Witnessed.Entry(index - 1, index, new byte[] {7}))))
          .isTrue();
    }
  }

  @Test
  void aLogBehindTheLastMarkCannotLead() {
    advance(lead(1, Position.NONE), 1, 7);

    assertThat(witness.claim(0, 2, Position.NONE, false)).isNull();
    assertThat(witness.claim(0, 2, new Position(1, 6), false)).isNull();
    assertThat(witness.claim(0, 2, new Position(1, 7), false)).isNotNull();
    assertThat(witness.claim(0, 3, new Position(1, 6), false)).isNull();
  }

  @Test
  void aForgottenVoteCannotGiveATermTwoLeaders() {
    lead(4, Position.NONE);

    assertThat(witness.claim(0, 4, Position.NONE, false)).isNull();
    assertThat(witness.claim(0, 3, Position.NONE, false)).isNull();
  }

  @Test
  void aPausedLeaderIsStoppedEvenAfterItsSuccessorHasSwept() {
    Witness.Claim old = lead(1, Position.NONE);
    advance(old, 1, 3);
    Witness.Claim next = lead(2, new Position(1, 3));
    advance(next, 4, 100);
    clock.run(PAST_KEEP);
    next.sweep();

    assertThat(objects.list("meta/witness/")).hasSize(3); // Two claims, and the last mark.
    assertThat(old.advance(new Position(1, 4), 4, List.of())).isFalse();
    assertThat(witness.read().position()).isEqualTo(new Position(2, 100));
  }

  @Test
  void aCandidateLosesToAMarkWrittenWhileItLooked() {
    Witness.Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    beforeNextPut = () -> advance(leader, 4, 4);

    assertThat(witness.claim(0, 2, new Position(1, 3), false)).isNull();
    advance(leader, 5, 5);
  }

  @Test
  void aPausedCandidateDoesNotLeadFromThePlaceOfADeletedMark() {
    Witness.Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    beforeNextPut =
        () -> {
          advance(leader, 4, 9);
          clock.run(PAST_KEEP);
          leader.sweep();
        };

    assertThatThrownBy(() -> witness.claim(0, 2, new Position(1, 3), false))
        .hasMessageContaining("took longer");
    assertThat(witness.read().position()).isEqualTo(new Position(1, 9));
  }

  @Test
  void aLeaderRecognizesItsOwnMarkAfterALostReply() {
    Witness.Claim leader = lead(1, Position.NONE);
    loseNextReply = true;
    assertThatThrownBy(() -> leader.advance(new Position(1, 1), 1, List.of()))
        .hasMessage("timed out");

    advance(leader, 2, 2);
    assertThat(witness.read().commit()).isEqualTo(2);
  }

  @Test
  void everyEntryOutlivesItsMarkAndItsLeaderUntilABackupHoldsIt() {
    Witness.Claim first = lead(1, Position.NONE);
    advance(first, 1, 20);
    clock.run(PAST_KEEP);
    advance(first, 21, 30);
    first.sweep();
    advance(first, 31, 40);
    Witness.Claim second = lead(2, new Position(1, 40));
    advance(second, 41, 50);
    clock.run(PAST_KEEP);
    second.sweep();

    assertThat(objects.list("meta/witness/")).hasSize(3);
    assertThat(witness.entriesAfter(0, 0)).hasSize(50);
    assertThat(witness.entriesAfter(0, 1)).isEmpty();
    new Archive(objects).deleteThrough(40);
    assertThat(witness.entriesAfter(0, 0)).hasSize(10).containsKeys(40L, 49L);
  }

  @Test
  void aChangeToAnyByteOfAMarkIsNoticed() {
    advance(lead(1, Position.NONE), 1, 1);
    String key = objects.list("meta/witness/").getLast().key();
    for (int at = 0; at < objects.get(key).length; at++) {
      byte[] bytes = objects.get(key);
      bytes[at] ^= 1;
      assertThatThrownBy(() -> Witnessed.decode(key, bytes)).hasMessageContaining("damaged");
    }
  }

  @Test
  void aRestoreEndsTheIncarnationForItsLeaderAndItsLogs() {
    Witness.Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);

    Mark seal = witness.seal();
    assertThat(seal.commit()).isEqualTo(3);
    assertThat(leader.advance(new Position(1, 4), 4, List.of())).isFalse();
    assertThat(witness.claim(0, 2, new Position(1, 4), false)).isNull();

    witness.reopen(seal, 1000);
    assertThat(witness.claim(0, 2, new Position(1, 4), false)).isNull();
    assertThat(witness.claim(1, 1, Position.NONE, false)).isNotNull();
    assertThatThrownBy(() -> witness.reopen(seal, 1000)).hasMessageContaining("Another restore");
  }
}
