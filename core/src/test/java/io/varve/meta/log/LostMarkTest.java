package io.varve.meta.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.objects.ObjectStore.ObjectInfo;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Replicas with whole logs, on storage that lacks its newest marks. */
class LostMarkTest extends OnThreeReplicas {
  private final Chain chain = new Chain(objects);

  @Test
  void oneStopsNothingOnceEveryReplicaRuns() throws InterruptedException {
    long acknowledged = commitAndStop();
    objects.delete(chain.list().getLast().key());

    startAll();

    commitUntil(() -> revealed() > acknowledged + 2);
    assertThat(members.values()).allMatch(member -> member.lackedMark == null);
  }

  @Test
  void severalMakeItACopyUntilAnEmptyObjectOverrulesThat() throws InterruptedException {
    long acknowledged = commitAndStop();
    loseFiveMarksUpTo(acknowledged);
    List<ObjectInfo> left = chain.list();

    startAll();
    String overruling = awaitRefusal();
    assertThat(chain.list()).isEqualTo(left);

    objects.put(overruling, new byte[0]);
    startAll();
    commitUntil(() -> revealed() > acknowledged + 2);
  }

  @Test
  void aCopyWhoseOwnLastMarkIsDamagedIsStillACopy() throws InterruptedException {
    loseFiveMarksUpTo(commitAndStop());
    objects.put(chain.list().getLast().key(), new byte[7]);
    List<ObjectInfo> left = chain.list();

    startAll();
    awaitRefusal();

    assertThat(chain.list()).isEqualTo(left);
  }

  /** Stops the replicas once all have refused, and returns the key that they name. */
  private String awaitRefusal() throws InterruptedException {
    commitUntil(() ->
        members.values().stream().allMatch(m -> m.lackedMark != null)
            || members.values().stream().anyMatch(Member::leads));
    List<String> named =
        members.values().stream().map(m -> String.valueOf(m.lackedMark)).distinct().toList();
    stopAll();
    assertThat(named).singleElement().asString().startsWith(Chain.PREFIX);
    return named.getFirst();
  }

  /** The later ones go too. Two replicas may have written some while the third was stopping. */
  private void loseFiveMarksUpTo(long commit) {
    while (chain.end().mark().commit() > commit) {
      objects.delete(chain.list().getLast().key());
    }
    long left = marksOfCommits() - 5;
    while (marksOfCommits() > left) {
      objects.delete(chain.list().getLast().key());
    }
  }

  /** Followers are not told of the other marks, which candidates write. */
  private long marksOfCommits() {
    return chain.readEach(chain.list()).stream()
        .flatMap(Optional::stream)
        .filter(stored -> stored.mark().kind() == Mark.Kind.PROGRESS)
        .count();
  }

  /** Returns a commit of whose mark every replica has heard. */
  private long commitAndStop() throws InterruptedException {
    commitUntil(() -> marksOfCommits() >= 10);
    while (true) {
      long acknowledged = chain.end().mark().commit();
      if (members.values().stream().allMatch(member -> member.revealed.get() == acknowledged)) {
        stopAll();
        return acknowledged;
      }
      Thread.sleep(20);
    }
  }
}
