package io.varve.meta.log;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of Ratis on one incarnation's folder. {@link ReplicatedLog} replaces it if it breaks. */
final class Replica implements RaftMachine.Events, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** The high half of each incarnation's Raft group id, which keeps their messages apart. */
  private static final long GROUP_TAG = 0x5661727665L;

  /** Longer than a prompt request for a vote may take. */
  private static final Duration LONGEST_VOTE = Duration.ofSeconds(4);

  private static final Duration SNAPSHOT_CHECK_EVERY = Duration.ofSeconds(5);

  private final LogSettings settings;
  private final long incarnation;
  private final Runnable onChange;
  private final WitnessGate gate = new WitnessGate();
  private final DiskWatch disk = new DiskWatch();
  private final VoteWait votes = new VoteWait(this::division);
  private final ThreadLoop snapshots = new ThreadLoop("meta-snapshot");
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final FolderSync names;
  private final Leadership leadership;
  private final RaftTransport transport;
  private final RaftMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;

  private volatile long heardLeaderNanos;
  private volatile boolean heardLeader;
  private long activeAtNanos = Clock.SYSTEM.nanos();
  private long voteRequestsSeen;
  private volatile boolean diverged;
  private volatile @Nullable Throwable failure;

  /**
   * Loads the folder and starts Ratis.
   *
   * @param onChange hears that this replica needs attention: it was elected, or it broke
   */
  Replica(
      LogSettings settings,
      long incarnation,
      Path folder,
      LogStateMachine state,
      Witness witness,
      Peers peers,
      Runnable onChange)
      throws IOException {
    this.settings = settings;
    this.incarnation = incarnation;
    this.onChange = onChange;
    RaftGroupId group = RaftGroupId.valueOf(new UUID(GROUP_TAG, incarnation));
    names =
        new FolderSync(
            settings.folder(), folder.resolve(group.getUuid().toString()).resolve("current"));
    leadership =
        new Leadership(
            witness,
            incarnation,
            folder,
            names,
            gate,
            new WitnessStorage(witness, settings, peers),
            last -> state.lacksFilesOf(entriesAfter(last)),
            onChange);
    transport =
        new RaftTransport(
            peers, leadership, new Candidacy(witness, leadership, settings, votes), disk, votes);
    machine = new RaftMachine(settings, incarnation, folder, state, this, snapshots);
    List<RaftPeer> members =
        settings.replicas().stream().map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(settings.name()))
            .setGroup(RaftGroup.valueOf(group, members))
            .setStateMachine(machine)
            .setProperties(settings.toRatis(folder))
            .setParameters(transport.asParameters())
            .setThreadGroup(new RaftThreads(settings.name(), this::hasClosedLog, this::failed))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    division = server.getDivision(group);
  }

  private RaftServer.Division division() {
    return division;
  }

  private boolean hasClosedLog() {
    return !division.getRaftLog().isOpened();
  }

  void start() throws IOException {
    server.start();
    long firstIndex = division.getRaftLog().getStartIndex();
    if (firstIndex > machine.snapshotPosition().index() + 1) {
      throw new IOException("The log starts at index " + firstIndex + ", after a gap");
    }
    if (firstIndex == 0 && machine.awaitsSnapshot()) {
      throw new IOException("It starts from a state that an erasure has removed");
    }
    leadership.keepInspecting();
    snapshots.schedule(SNAPSHOT_CHECK_EVERY, this::checkSnapshot);
  }

  /** Whether it has no snapshot, and an erasure has removed the state that its log starts from. */
  boolean predatesAnErasure() {
    return machine.awaitsSnapshot();
  }

  long scrubbedThrough() {
    return machine.scrubbedThrough();
  }

  boolean startsFromASnapshot() {
    return division.getRaftLog().getStartIndex() > 0;
  }

  /** Ratis would send a damaged snapshot for ever, to a peer that refuses it each time. */
  private void checkSnapshot() {
    long[] wanted = division.getInfo().getFollowerNextIndices();
    long covered = machine.snapshotPosition().index();
    if (wanted != null && LongStream.of(wanted).anyMatch(next -> next <= covered)) {
      machine.mendSnapshot();
    }
    snapshots.schedule(SNAPSHOT_CHECK_EVERY, this::checkSnapshot);
  }

  /** See {@link RaftMachine#lacksBeginning}. */
  @Nullable VarveException lacksBeginning() {
    return machine.lacksBeginning();
  }

  long incarnation() {
    return incarnation;
  }

  RaftServer server() {
    return server;
  }

  List<String> members() {
    return division.getRaftConf().getAllPeers().stream()
        .map(peer -> peer.getId().toString())
        .sorted()
        .toList();
  }

  /** The term in which this replica leads and may append, or 0. */
  long leadingTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeaderReady() && leadership.holds(term) && !disk.isStuck() ? term : 0;
  }

  boolean hasStuckDisk() {
    return disk.isStuck();
  }

  /** Whether an entry of that term, and so all before it, has been revealed. */
  boolean hasRevealed(long term) {
    return gate.witnessed().term() == term;
  }

  /** The last moment at which a majority is known to have followed us in that term. */
  OptionalLong confirmedAtNanos(long term) {
    return settings.isSole()
        ? OptionalLong.of(Clock.SYSTEM.nanos())
        : transport.acceptedAtNanos(term, settings.replicas().size() / 2);
  }

  boolean followsALeader() {
    long silence = Clock.SYSTEM.nanos() - heardLeaderNanos;
    return heardLeader && silence < settings.electionTimeout().multipliedBy(2).toNanos();
  }

  /** A sole replica asks for no votes, so it meets the witness only after it has won. */
  void claimIfSole() {
    DivisionInfo info = division.getInfo();
    if (settings.isSole() && info.isLeaderReady()) {
      leadership.claim(info.getCurrentTerm(), logEnd(), true);
    }
  }

  Position logEnd() {
    if (settings.isSole() && division.getInfo().isLeaderReady()) {
      return machine.applied(); // Not the entry with which it has just made itself leader.
    }
    Position last = Position.of(division.getRaftLog().getLastEntryTermIndex());
    Position snapshot = machine.snapshotPosition();
    return last.isBehind(snapshot) ? snapshot : last;
  }

  /** The entries that the log still holds after a position, unless it is behind that. */
  private List<byte[]> entriesAfter(Position position) {
    List<byte[]> entries = new ArrayList<>();
    try {
      RaftLog log = division.getRaftLog();
      long first = Math.max(position.index() + 1, log.getStartIndex());
      for (long index = first; index < log.getNextIndex(); index++) {
        LogEntryProto entry = log.get(index);
        if (entry != null
            && entry.getTerm() >= position.term()
            && entry.hasStateMachineLogEntry()) {
          entries.add(entry.getStateMachineLogEntry().getLogData().toByteArray());
        }
      }
    } catch (IOException | RuntimeException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Its log is not open: " + e, e);
    }
    return entries;
  }

  /** Whether object storage lacks what this replica knows to have been written there. Blocks. */
  CopyWatch.Verdict judge(Chain.End seen) {
    // A sole replica's log gains an entry of a new term before that is claimed.
    return leadership.judge(seen, settings.isSole() ? machine.applied() : logEnd());
  }

  /** See {@link CopyWatch#keyThatOverrules}. */
  String keyThatOverrules(Chain.End end) {
    return leadership.keyThatOverrules(end);
  }

  /** See {@link Leadership#excuse}. */
  void excuse(Mark unreadable) {
    leadership.excuse(unreadable);
  }

  /** Applies and reveals what the witness shows to be committed, without waiting for a leader. */
  void catchUpTo(Position witnessed) {
    RaftLog log = division.getRaftLog();
    long index = Math.min(witnessed.index(), log.getNextIndex() - 1);
    if (index >= 0 && witnessed.vouchesFor(Position.of(log.getTermIndex(index)))) {
      log.updateCommitIndex(index, witnessed.term(), false);
    }
    gate.raiseTo(witnessed);
  }

  boolean hasAppliedAllCommitted() {
    return division.getInfo().getLastAppliedIndex()
        >= division.getRaftLog().getLastCommittedIndex();
  }

  CompletableFuture<?> append(byte[] entry) throws IOException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(division.getMemberId().getGroupId())
            .setCallId(calls.incrementAndGet())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    return server
        .submitClientRequestAsync(request)
        .thenAccept(reply -> {
          if (!reply.isSuccess()) {
            throw new VarveException(ErrorCode.NO_QUORUM, String.valueOf(reply.getException()));
          }
        });
  }

  RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote()) {
      return server.requestVote(request);
    }
    transport.endPreVotes();
    long askedNanos = Clock.SYSTEM.nanos();
    RequestVoteReplyProto reply = server.requestVote(request);
    if (reply.getServerReply().getSuccess()) {
      votes.gaveVote(askedNanos);
    }
    return reply;
  }

  AppendEntriesReplyProto receive(RaftApi.Append append) throws IOException {
    AppendEntriesRequestProto request = append.entries();
    RaftGroupId group = RaftGroupId.valueOf(request.getServerRequest().getRaftGroupId().getId());
    if (group.equals(division.getMemberId().getGroupId())
        && request.getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
      refuseIfDiverged(request);
      heardLeaderNanos = Clock.SYSTEM.nanos();
      heardLeader = true;
      votes.leaderFound();
      leadership.hear(append.witnessed());
    }
    AppendEntriesReplyProto reply = server.appendEntries(request);
    if (request.getEntriesCount() > 0) {
      names.syncIfChanged();
    }
    return reply;
  }

  /**
   * An entry that was committed but not yet witnessed can be lost to a rollback elsewhere. Nobody
   * has heard of it, but we may have applied it, and Ratis can't take that back.
   */
  private void refuseIfDiverged(AppendEntriesRequestProto request) throws IOException {
    RaftLog log = division.getRaftLog();
    long index = log.getLastCommittedIndex();
    Position inLog = index < 0 ? Position.NONE : Position.of(log.getTermIndex(index));
    Position committed = inLog.equals(Position.NONE) ? machine.snapshotPosition() : inLog;
    Stream<TermIndex> previous =
        Stream.ofNullable(request.hasPreviousLog() ? request.getPreviousLog() : null)
            .map(TermIndex::valueOf);
    if (Stream.concat(previous, request.getEntriesList().stream().map(TermIndex::valueOf))
        .map(Position::of)
        .anyMatch(committed::contradicts)) {
      diverged = true;
      onChange.run();
      throw new IOException("The leader's log does not hold " + committed);
    }
  }

  /** Whether this folder holds entries that the cluster has gone on without. */
  boolean hasDiverged() {
    return diverged;
  }

  /**
   * Ratis ends an election whose term it cannot save, and stays a candidate that never asks again.
   * Call this regularly, from one thread.
   */
  boolean hasGivenUpElecting() {
    long now = Clock.SYSTEM.nanos();
    long requests = transport.voteRequests();
    if (!division.getInfo().isCandidate() || requests != voteRequestsSeen) {
      activeAtNanos = now;
      voteRequestsSeen = requests;
    }
    return now - activeAtNanos
        > LONGEST_VOTE
            .plus(settings.electionTimeout().multipliedBy(4))
            .plus(votes.extra())
            .toNanos();
  }

  boolean isBroken() {
    return failure != null || !division.getInfo().isAlive();
  }

  /** Whether it leads, but commits wait for object storage. */
  boolean awaitsStorage() {
    return leadership.isStalled();
  }

  @Nullable String trouble() {
    return leadership.trouble();
  }

  @Override
  public void applied(
      Position position, LogStateMachine.Change change, byte[] entry, LogStateMachine.Image state) {
    gate.hold(position, change.reveal());
    leadership.applied(position, change.commit(), entry, state);
  }

  @Override
  public void elected() {
    votes.leaderFound();
    beginReign();
    onChange.run();
  }

  /** Once an entry of our own is witnessed, so is all that came before it. */
  void beginReign() {
    Thread.startVirtualThread(() -> {
      try {
        if (leadingTerm() > 0) {
          var _ = append(new byte[0]); // If it is lost, a later tick adds another.
        }
      } catch (IOException e) {
        LOG.debug("Could not begin to lead", e);
      }
    });
  }

  @Override
  public void failed(Throwable cause) {
    failure = cause;
    onChange.run();
  }

  @Override
  public void close() throws IOException {
    leadership.close();
    try (snapshots) {
      server.close();
    }
  }
}
