package io.varve.meta;

import io.varve.base.Loop;
import io.varve.meta.log.Peers;
import io.varve.rpc.Method;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a replica that does not make of the log what the others do, before it leads or deletes
 * files by its own version of the catalog.
 *
 * <p>Each replica digests its state at the entries where the lease clock passes a multiple of the
 * period, which are the same entries for all, and asks the others for their digests.
 */
final class Agreement {
  /** A replica's digest at a commit. */
  record Answer(@Nullable Long digest) {}

  static final Method<Long, Answer> DIGEST = Method.of("meta.digest", Long.class, Answer.class);

  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final int KEPT_DIGESTS = 16;

  /** One digest, and what the other replicas have said of it. Only on the loop. */
  private record Round(long commit, long digest, List<String> agree, List<String> differ) {}

  private final List<String> others;
  private final Peers peers;
  private final Duration period;
  private final Loop loop;
  private final Consumer<String> stop;
  private final AtomicReference<@Nullable CatalogImage> undigested = new AtomicReference<>();
  private final ConcurrentNavigableMap<Long, Long> digests = new ConcurrentSkipListMap<>();
  private @Nullable Round round;
  private volatile boolean stopped;

  /**
   * @param stop takes this replica out of service, and tells the operator why
   */
  Agreement(List<String> others, Peers peers, Duration period, Loop loop, Consumer<String> stop) {
    this.others = others;
    this.peers = peers;
    this.period = period;
    this.loop = loop;
    this.stop = stop;
  }

  /** Hears of each acknowledged entry, and does not block. */
  void applied(CatalogImage before, CatalogImage after) {
    long millis = period.toMillis();
    if (!others.isEmpty()
        && before.leaseClockMillis() / millis != after.leaseClockMillis() / millis
        && undigested.getAndSet(after) == null) {
      loop.execute(this::beginRound);
    }
  }

  Answer digestAt(long commit) {
    return new Answer(stopped ? null : digests.get(commit));
  }

  /** Stops this replica at an entry that it cannot apply, and gives the reason. */
  String refuseLaterRules(long commit) {
    String why =
        "It has stopped after commit %d, because the log goes on under rules later than its version %d. Start it with the release that the others run."
            .formatted(commit, Rules.CURRENT.number());
    halt(why);
    return why;
  }

  private void beginRound() {
    CatalogImage image = undigested.getAndSet(null);
    Round last = round;
    if (last != null && !last.differ().isEmpty() && !isMajority(1 + last.agree().size())) {
      // For a whole period, nobody has broken the tie.
      halt(last);
    }
    if (image != null && !stopped) {
      Round next =
          new Round(
              image.timeline().commit(), image.digest(), new ArrayList<>(), new ArrayList<>());
      round = next;
      digests.put(next.commit(), next.digest());
      if (digests.size() > KEPT_DIGESTS) {
        digests.pollFirstEntry();
      }
      others.forEach(name -> ask(name, next));
    }
  }

  private void ask(String name, Round asking) {
    if (stopped || round == null || round.commit() != asking.commit()) {
      return;
    }
    Runnable later = () -> loop.schedule(ASK_EVERY, () -> ask(name, asking));
    loop.await(
        peers.call(name, DIGEST, asking.commit(), ASK_EVERY),
        answer -> {
          Long theirs = answer.digest();
          if (theirs == null) {
            later.run();
            return;
          }
          (theirs == asking.digest() ? asking.agree() : asking.differ()).add(name);
          if (!isMajority(1 + others.size() - asking.differ().size())) {
            halt(asking);
          }
        },
        _ -> later.run());
  }

  private boolean isMajority(int replicas) {
    return 2 * replicas > 1 + others.size();
  }

  private void halt(Round lost) {
    halt(
        "It has stopped, because its catalog at commit %d differs from that of %s. Once a majority runs without it, move its data folder aside and start it again, with the same release as theirs."
            .formatted(
                lost.commit(), String.join(" and ", lost.differ().stream().sorted().toList())));
  }

  private void halt(String why) {
    stopped = true;
    stop.accept(why);
  }
}
