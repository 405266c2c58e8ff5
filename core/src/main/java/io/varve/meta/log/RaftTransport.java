package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.VarveException;
import io.varve.rpc.Method;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends Ratis's messages over our RPC. Standing between Ratis and its peers, it also has the
 * witness check each vote, and notices a follower that has lost entries.
 */
final class RaftTransport implements RaftServerRpc, ServerFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftTransport.class);
  private static final String PARAMETER = "varve.transport";
  private static final Duration SLOW = Duration.ofMillis(100);
  static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(20);

  /** Ratis creates this by its name, and asks it for the transport. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER, RaftTransport.class);
    }
  }

  /** A follower still accepted our term after this moment. */
  private record Contact(long term, long sentNanos) {
    Contact later(Contact other) {
      return other.sentNanos - sentNanos > 0 ? other : this;
    }
  }

  private final Peers peers;
  private final Leadership leadership;
  private final Candidacy candidacy;
  private final DiskWatch disk;
  private final VoteWait votes;
  private final Set<Thread> askingPreVotes = ConcurrentHashMap.newKeySet();
  private final AtomicLong voteRequests = new AtomicLong();
  private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();
  private final Map<String, Contact> contacts = new ConcurrentHashMap<>();

  RaftTransport(
      Peers peers, Leadership leadership, Candidacy candidacy, DiskWatch disk, VoteWait votes) {
    this.votes = votes;
    this.candidacy = candidacy;
    this.disk = disk;
    this.peers = peers;
    this.leadership = leadership;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER, this, RaftTransport.class);
    return parameters;
  }

  /** The latest moment at which that many followers are known to have still accepted a term. */
  OptionalLong acceptedAtNanos(long term, int followers) {
    List<Long> times =
        contacts.values().stream()
            .filter(contact -> contact.term() == term)
            .map(Contact::sentNanos)
            .sorted(Comparator.reverseOrder())
            .toList();
    return times.size() < followers
        ? OptionalLong.empty()
        : OptionalLong.of(times.get(followers - 1));
  }

  long voteRequests() {
    return voteRequests.get();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    voteRequests.incrementAndGet();
    refuseIfDiskIsStuck();
    if (request.getPreVote()) {
      askingPreVotes.add(Thread.currentThread());
    }
    try {
      RequestVoteReplyProto reply = await(ask(request), () -> {});
      return reply.getServerReply().getSuccess() ? candidacy.countVote(request, reply) : reply;
    } finally {
      askingPreVotes.remove(Thread.currentThread());
    }
  }

  private CompletableFuture<RequestVoteReplyProto> ask(RequestVoteRequestProto request) {
    long askedNanos = Clock.SYSTEM.nanos();
    return peers
        .call(nameOf(request.getServerRequest()), RaftApi.VOTE, request, VoteWait.MOST_EXTRA)
        .thenApply(reply -> {
          if (reply.getServerReply().getSuccess()) {
            votes.gotVote(askedNanos);
          }
          return reply;
        });
  }

  /**
   * Ratis answers a rival's real vote only once its own round has ended, which with a silent peer
   * takes as long as the rival waits. Each round has threads of its own.
   */
  void endPreVotes() {
    askingPreVotes.forEach(Thread::interrupt);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    compareDisks();
    refuseIfDiskIsStuck();
    if (!leadership.holds(request.getLeaderTerm())) {
      pauseBeforeRetry();
      throw new IOException("This replica has given up its term");
    }
    AppendEntriesReplyProto reply = await(append(request), () -> keepInTouch(request));
    if (reply.getResult() == AppendResult.NOT_LEADER && reply.getTerm() > request.getLeaderTerm()) {
      stepDownFor(nameOf(request.getServerRequest()), reply.getTerm());
    } else if (reply.getResult() == AppendResult.INCONSISTENCY) {
      forgetProgressIfLost(nameOf(request.getServerRequest()), reply.getNextIndex());
    }
    return reply;
  }

  /**
   * Given this reply, Ratis's appender would take the server's lock. A leader that is already
   * stepping down holds that while it waits, for 5 s, for the appender to end.
   *
   * <p>Ratis ignores the term of a follower whose appender was replaced, so any other stands in. If
   * all were, the refusal at least does not count as contact, and the leader loses its majority.
   */
  private void stepDownFor(String follower, long term) throws IOException {
    LeaderState leader = Objects.requireNonNull(appenders.get(follower)).getLeaderState();
    if (appenders.values().stream()
        .noneMatch(each -> leader.onFollowerTerm(each.getFollower(), term))) {
      pauseBeforeRetry();
    }
    throw new IOException(follower + " is in the later term " + term);
  }

  private void compareDisks() {
    List<LogAppender> followers = List.copyOf(appenders.values());
    long[] synced =
        followers.stream().mapToLong(each -> each.getFollower().getMatchIndex()).sorted().toArray();
    int majority = (followers.size() + 1) / 2 + 1;
    if (majority <= synced.length) {
      disk.othersHaveSynced(followers.getFirst().getRaftLog(), synced[synced.length - majority]);
    }
  }

  /** Stepping down through Ratis would itself write to that disk. */
  private void refuseIfDiskIsStuck() throws IOException {
    if (disk.isStuck()) {
      pauseBeforeRetry();
      throw new IOException("This replica's disk is not keeping up");
    }
  }

  private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) {
    Contact contact = new Contact(request.getLeaderTerm(), Clock.SYSTEM.nanos());
    String follower = nameOf(request.getServerRequest());
    return peers
        .call(follower, RaftApi.APPEND, new RaftApi.Append(request, leadership.reach()), TIMEOUT)
        .thenApply(reply -> {
          if (reply.getResult() != AppendResult.NOT_LEADER) {
            contacts.merge(follower, contact, Contact::later);
            countAsPresent(follower);
          }
          return reply;
        });
  }

  /**
   * Ratis sends a follower nothing while it waits for that follower's sync, so a slow disk would
   * pass for a lost majority. A bare heartbeat needs no disk. Ratis also steps down when replies
   * are one election timeout late, as on busy cores. Safety rests on the witness, so they get
   * longer.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A reply notes the contact; silence needs nothing.
  private void keepInTouch(AppendEntriesRequestProto slow) {
    String follower = nameOf(slow.getServerRequest());
    Contact last = contacts.get(follower);
    if (last != null
        && last.term() == slow.getLeaderTerm()
        && Clock.SYSTEM.nanos() - last.sentNanos() < TIMEOUT.toNanos()) {
      countAsPresent(follower);
    }
    if (slow.getEntriesCount() > 0) {
      append(slow.toBuilder().clearEntries().clearPreviousLog().setLeaderCommit(-1).build());
    }
  }

  private void countAsPresent(String follower) {
    Objects.requireNonNull(appenders.get(follower)).getFollower().updateLastRpcResponseTime();
  }

  /** Ratis never resends what a follower has once acknowledged, but a new appender starts over. */
  private void forgetProgressIfLost(String follower, long nextIndex) throws IOException {
    LogAppender appender = appenders.get(follower);
    if (appender != null && nextIndex <= appender.getFollower().getMatchIndex()) {
      LOGGER.warn("{} has lost its log from index {}; sending it again", follower, nextIndex);
      appender.getLeaderState().restart(appender);
      throw new InterruptedIOException("The appender was replaced");
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return call(request.getServerRequest(), RaftApi.SNAPSHOT, request, SNAPSHOT_CHUNK_TIMEOUT);
    } catch (IOException e) {
      pauseBeforeRetry(); // Ratis would read the snapshot again at once, for as long as it fails.
      throw e;
    }
  }

  private static void pauseBeforeRetry() throws InterruptedIOException {
    try {
      Thread.sleep(TIMEOUT.dividedBy(4));
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private <Q, R> R call(RaftRpcRequestProto to, Method<Q, R> method, Q request, Duration timeout)
      throws IOException {
    return await(peers.call(nameOf(to), method, request, timeout), () -> {});
  }

  private static <R> R await(CompletableFuture<R> reply, Runnable whileSlow) throws IOException {
    while (true) {
      try {
        return reply.get(SLOW.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        whileSlow.run();
      } catch (ExecutionException e) {
        throw new IOException(VarveException.of(e).getMessage(), e);
      } catch (InterruptedException e) {
        throw interrupted();
      }
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }

  private static String nameOf(RaftRpcRequestProto request) {
    return request.getReplyId().toStringUtf8();
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(server, state, follower);
    appenders.put(follower.getId().toString(), appender);
    return appender;
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership is never transferred");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  // The node's RPC layer owns addresses and connections, so there is nothing to do below.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
