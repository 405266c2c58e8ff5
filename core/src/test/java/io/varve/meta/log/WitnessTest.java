package io.varve.meta.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.known.KnownBug;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
  private static final long PAST_KEEP = Witness.KEEP.toMillis() + 1;

  private final VirtualLoop clock = new VirtualLoop();
  private Runnable beforeNextPut = () -> {};
  private boolean loseNextReply;
  private long listMillis;
  private String undeletable = "";
  private final MemoryObjectStore objects =
      new MemoryObjectStore(clock) {
        @Override
        public List<ObjectInfo> list(String prefix) {
          clock.run(listMillis);
          return super.list(prefix);
        }

        @Override
        public void delete(String key) {
          if (key.equals(undeletable)) {
            throw new VarveException(ErrorCode.UNAVAILABLE, "denied");
          }
          super.delete(key);
        }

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

  private Claim lead(long term, Position logEnd) {
    return requireNonNull(witness.claim(0, term, logEnd, false));
  }

  private static void advance(Claim claim, long from, long to) {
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
    Claim old = lead(1, Position.NONE);
    advance(old, 1, 3);
    Claim next = lead(2, new Position(1, 3));
    advance(next, 4, 100);
    clock.run(PAST_KEEP);
    next.sweep();

    assertThat(objects.list("meta/witness/")).hasSize(3); // Two claims, and the last mark.
    assertThat(old.advance(new Position(1, 4), 4, List.of())).isFalse();
    assertThat(witness.read().position()).isEqualTo(new Position(2, 100));
  }

  @Test
  void aCandidateLosesToAMarkWrittenWhileItLooked() {
    Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    beforeNextPut = () -> advance(leader, 4, 4);

    assertThat(witness.claim(0, 2, new Position(1, 3), false)).isNull();
    advance(leader, 5, 5);
  }

  @Test
  void aPausedCandidateDoesNotLeadFromThePlaceOfADeletedMark() {
    Claim leader = lead(1, Position.NONE);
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
  void aPausedCandidateDoesNotLeadFromBehindAMarkThatCouldNotBeDeleted() {
    Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    undeletable = lastKey();
    beforeNextPut =
        () -> {
          advance(leader, 4, 90);
          clock.run(PAST_KEEP);
          assertThatThrownBy(leader::sweep).hasMessage("denied");
          objects.delete("meta/witness/0000000000000000005"); // Its window's other deletes.
        };

    assertThatThrownBy(() -> witness.claim(0, 2, new Position(1, 3), false))
        .hasMessageContaining("took longer");
  }

  @Test
  void aPausedCandidateDoesNotLeadFromBehindAMarkThatCameBack() {
    Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    String key = lastKey();
    byte[] delayedRequest = objects.get(key);
    beforeNextPut =
        () -> {
          advance(leader, 4, 90);
          clock.run(PAST_KEEP);
          leader.sweep();
          objects.put(key, delayedRequest);
        };

    assertThatThrownBy(() -> witness.claim(0, 2, new Position(1, 3), false))
        .hasMessageContaining("took longer");
  }

  @Test
  void aChainThatIsSlowToListStillGetsALeader() {
    advance(lead(1, Position.NONE), 1, 40);
    listMillis = 60_000;

    assertThat(witness.read().commit()).isEqualTo(40);
    lead(2, new Position(1, 40));
    assertThat(witness.read().leaderTerm()).isEqualTo(2);
    Claim leader = lead(3, new Position(1, 40));

    clock.run(PAST_KEEP);
    leader.sweep();
    assertThat(objects.list("meta/witness/")).hasSize(3);
    assertThat(witness.entriesAfter(0, 0)).hasSize(40);
  }

  @Test
  void aLeaderRecognizesItsOwnMarkAfterALostReply() {
    Claim leader = lead(1, Position.NONE);
    loseNextReply = true;
    assertThatThrownBy(() -> leader.advance(new Position(1, 1), 1, List.of()))
        .hasMessage("timed out");

    advance(leader, 2, 2);
    assertThat(witness.read().commit()).isEqualTo(2);
  }

  @Test
  void everyEntryOutlivesItsMarkAndItsLeaderUntilABackupHoldsIt() {
    Claim first = lead(1, Position.NONE);
    advance(first, 1, 20);
    clock.run(PAST_KEEP);
    advance(first, 21, 30);
    first.sweep();
    advance(first, 31, 40);
    Claim second = lead(2, new Position(1, 40));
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
  void aChangeToAnyByteOfAMarkIsNoticedOrChangesNothingAndTheMarkStillReads() {
    advance(lead(1, Position.NONE), 1, 1);
    Mark sound = witness.read();
    String key = lastKey();
    byte[] whole = objects.get(key);
    for (int at = 0; at < whole.length; at++) {
      byte[] bytes = whole.clone();
      bytes[at] ^= 1;
      objects.put(key, bytes);

      assertThat(witness.read()).isEqualTo(sound);
      if (at < Witnessed.HEAD_BYTES) {
        assertThat(Witnessed.decode(key, bytes).encode()).isEqualTo(whole);
      } else {
        assertThatThrownBy(() -> Witnessed.decode(key, bytes)).hasMessageContaining("damaged");
      }
    }
  }

  @Test
  @KnownBug(id = "K4", failsWith = "the claim of a whole log")
  void aChangedDigitInAMarkOfTheFirstReleaseStopsNoWholeLog() {
    String mark =
        """
        {"kind":"PROGRESS","incarnation":0,"leaderTerm":1,"position":{"term":1,"index":3},"commit":2,"writer":"w"}\
        """;
    objects.put(Chain.key(1), mark.replace("\"index\":3", "\"index\":7").getBytes(UTF_8));

    assertThat(witness.claim(0, 2, new Position(1, 3), false, _ -> true))
        .as("the claim of a whole log")
        .isNotNull();
  }

  @Test
  void aMarkThatIsWhollyLostIsPassedOnlyOnPurposeAndStopsItsLeader() {
    Claim old = lead(1, Position.NONE);
    advance(old, 1, 3);
    objects.put(lastKey(), new byte[0]);

    Mark unreadable = witness.read();
    assertThat(unreadable.kind()).isEqualTo(Mark.Kind.UNREADABLE);
    assertThat(witness.claim(0, 2, new Position(1, 3), false)).isNull();
    assertThat(witness.claim(0, 2, new Position(1, 1), false, unreadable::equals)).isNull();
    assertThat(witness.claim(0, 2, new Position(1, 3), false, unreadable::equals)).isNotNull();
    assertThat(old.advance(new Position(1, 4), 4, List.of())).isFalse();
  }

  @Test
  void foreignObjectsAmongTheMarksGiveNoTermTwoLeaders() {
    Claim old = lead(1, Position.NONE);
    advance(old, 1, 3);
    objects.put(lastKey() + ".keep", new byte[1]);
    objects.put("meta/witness/notes", new byte[1]);
    objects.put("meta/log/notes", new byte[1]);
    assertThat(witness.read().commit()).isEqualTo(3);
    assertThat(witness.entriesAfter(0, 0)).hasSize(3);

    objects.put("meta/witness/0000000000000001000", new byte[9]);
    Claim next = requireNonNull(witness.claim(0, 2, new Position(1, 3), false, _ -> true));

    assertThat(old.advance(new Position(1, 4), 4, List.of())).isFalse();
    advance(next, 4, 5);
    assertThat(witness.read().commit()).isEqualTo(5);
  }

  @Test
  void aMarkWhoseEntriesLeaveAGapCarriesTheWholeState(@TempDir Path dir) {
    Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    var next = List.of(new Witnessed.Entry(3, 5, new byte[] {7}));
    var later = List.of(new Witnessed.Entry(4, 5, new byte[] {7}));
    LogStateMachine.Image state = out -> out.write(42);

    assertThat(leader.wayTo(5, next, state, dir.resolve("draft"))).isEqualTo(next);
    leader.advance(new Position(1, 5), 5, leader.wayTo(5, later, state, dir.resolve("draft")));

    Witnessed.Entry whole = requireNonNull(witness.entriesAfter(0, 0).get(Witnessed.Entry.ANY));
    assertThat(whole.after()).isEqualTo(5);
    assertThat(objects.get(new String(whole.bytes(), UTF_8))).containsExactly(42);
  }

  @Test
  void aRestoreEndsTheIncarnationForItsLeaderAndItsLogs() {
    Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);
    Mark planned = witness.read();

    assertThat(witness.open(Mark.opening(1, 1000), planned::sharesHistoryWith)).isEqualTo(planned);

    assertThat(leader.advance(new Position(1, 4), 4, List.of())).isFalse();
    assertThat(witness.claim(0, 2, new Position(1, 4), false)).isNull();
    assertThat(witness.claim(1, 1, Position.NONE, false)).isNotNull();
    assertThat(witness.open(Mark.opening(1, 1000), planned::sharesHistoryWith)).isNull();
  }

  @Test
  void aRestoreWinsAgainstALeaderThatIsAlwaysFirst() {
    Claim leader = lead(1, Position.NONE);
    AtomicLong index = new AtomicLong();

    Mark ended =
        witness.open(
            Mark.opening(1, 1000),
            _ -> {
              clock.run(100);
              leader.giveWayIfAsked();
              var _ = catchThrowable(() -> advance(leader, index.incrementAndGet(), index.get()));
              return true;
            });

    assertThat(requireNonNull(ended).commit()).isPositive();
    assertThat(leader.advance(new Position(1, 99), 99, List.of())).isFalse();
  }

  @Test
  void aLeaderGoesOnIfTheRestoreThatItGaveWayToDies() {
    Claim leader = lead(1, Position.NONE);
    objects.put(Witness.GIVE_WAY, new byte[1]);
    leader.giveWayIfAsked();
    assertThatThrownBy(() -> advance(leader, 1, 1))
        .hasMessageContaining("asked the leader to wait");

    clock.run(PAST_KEEP);
    leader.giveWayIfAsked();
    advance(leader, 1, 1);
  }

  @Test
  void aLeaderExtendsNoChainThatIsNotThere(@TempDir Path dir) throws IOException {
    var folder = new Witness(ObjectStores.open(dir.toString()), clock);
    Claim leader = requireNonNull(folder.claim(0, 1, Position.NONE, false));
    advance(leader, 1, 3);
    Path marks = dir.resolve("meta/witness");
    Path share = Files.move(marks, dir.resolve("share"));
    Files.createDirectory(marks);
    for (int number = 1; number <= 3; number++) { // An earlier copy, which lacks only the last.
      Path mark = dir.resolve(Chain.key(number));
      Files.copy(share.resolve(marks.relativize(mark)), mark);
    }

    assertThatThrownBy(() -> advance(leader, 4, 4)).hasMessageContaining("lacks this leader's");
    assertThat(folder.read().commit()).isEqualTo(2);
  }

  @Test
  void noMarkLandsInACopyThatComesAfterTheLeaderHasLooked(@TempDir Path dir) {
    var chain = new Chain(ObjectStores.open(dir.toString()));
    var mark = new Witnessed(Mark.NEW_CLUSTER, List.of());
    assertThat(chain.occupy(1, mark)).isEqualTo(mark);

    assertThatThrownBy(() -> chain.occupy(9, mark)).hasMessageContaining("lacks " + Chain.key(8));
    assertThat(chain.list()).hasSize(1);
  }

  @Test
  void aLeaderPutsBackTheMarksThatItsFolderLosesWhileItHasThem(@TempDir Path dir)
      throws IOException {
    var folder = new Witness(ObjectStores.open(dir.toString()), clock);
    Claim leader = requireNonNull(folder.claim(0, 1, Position.NONE, false));
    advance(leader, 1, 3);

    Files.delete(dir.resolve(Chain.key(4)));
    advance(leader, 4, 4);
    assertThat(folder.entriesAfter(0, 0)).hasSize(4);

    Files.delete(dir.resolve(Chain.key(5)));
    Files.delete(dir.resolve(Chain.key(4)));
    advance(leader, 5, 5);
    assertThat(folder.entriesAfter(0, 0)).hasSize(5);

    clock.run(PAST_KEEP);
    leader.sweep();
    Files.delete(dir.resolve(Chain.key(6)));
    assertThatThrownBy(() -> advance(leader, 6, 6)).hasMessageContaining("lacks this leader's");
  }

  @Test
  void aLostMarkStaysLostUntilALaterTermHasRecordedItsLog() {
    advance(lead(1, Position.NONE), 1, 3);
    Position whole = new Position(1, 3);
    objects.put(lastKey(), new byte[0]);
    assertThat(witness.claim(0, 2, whole, false, _ -> true)).isNotNull();

    Mark afterFailedTerm = witness.read();
    assertThat(afterFailedTerm.isOutdatedBy(0, whole, whole)).isFalse();
    assertThat(witness.claim(0, 3, new Position(1, 2), false)).isNull();

    advance(requireNonNull(witness.claim(0, 3, whole, false, afterFailedTerm::equals)), 4, 4);
    assertThat(witness.read().kind()).isEqualTo(Mark.Kind.PROGRESS);
  }

  @Test
  void theSealOfAnOldRestoreStopsEveryLeaderUntilARestoreEnds() {
    Claim leader = lead(1, Position.NONE);
    advance(leader, 1, 3);

    OldSeal.put(objects);
    Mark seal = witness.read();
    assertThat(seal.commit()).isEqualTo(3);
    assertThat(leader.advance(new Position(1, 4), 4, List.of())).isFalse();
    assertThat(witness.claim(0, 2, new Position(1, 4), false)).isNull();

    assertThat(witness.open(Mark.opening(1, 1000), seal::equals)).isEqualTo(seal);
    assertThat(witness.claim(0, 2, new Position(1, 4), false)).isNull();
    assertThat(witness.claim(1, 1, Position.NONE, false)).isNotNull();
    assertThat(witness.open(Mark.opening(1, 1000), seal::equals)).isNull();
  }

  private String lastKey() {
    return objects.list("meta/witness/").getLast().key();
  }
}
