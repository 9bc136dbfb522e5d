package dev.fermata.replication.microraft;

import static java.util.Objects.requireNonNull;

import dev.fermata.replication.schema.Append;
import dev.fermata.replication.schema.Candidacy;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Point;
import dev.fermata.replication.store.DurableLog;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates our records into MicroRaft's. */
public final class RaftMessages {
  /** A snapshot has no content, and is never sent. It only lets MicroRaft forget old entries. */
  static final Object SNAPSHOT = "snapshot";

  /** A placeholder. MicroRaft requires a group id in each message, but never reads it. */
  private static final Object GROUP = "group";

  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  /**
   * Carries an entry through MicroRaft to the log, which takes it out so that MicroRaft retains
   * nothing.
   */
  public static final class Payload {
    private @Nullable Entry entry;

    Payload(Entry entry) {
      this.entry = entry;
    }

    Entry take() {
      Entry taken = requireNonNull(entry);
      entry = null;
      return taken;
    }
  }

  private RaftMessages() {}

  public static RaftMessage append(String from, int term, Append append) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setPreviousLogIndex(append.getPriorIndex())
        .setPreviousLogTerm(append.getPriorTerm())
        .setLogEntries(entries(append.getPriorIndex() + 1, append.getEntriesList()))
        .setCommitIndex(append.getCommit())
        .setFlowControlSequenceNumber(append.getFlow())
        .build();
  }

  public static RaftMessage accepted(String from, int term, long index, long flow) {
    return FACTORY
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setLastLogIndex(index)
        .setFlowControlSequenceNumber(flow)
        .build();
  }

  public static RaftMessage rejected(String from, int term) {
    return FACTORY
        .createAppendEntriesFailureResponseBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .build();
  }

  public static RaftMessage preVoteRequest(String from, int term, Candidacy candidacy) {
    return FACTORY
        .createPreVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setLastLogIndex(candidacy.getLast())
        .setLastLogTerm(candidacy.getLastTerm())
        .build();
  }

  public static RaftMessage preVote(String from, int term, boolean granted) {
    return FACTORY
        .createPreVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setGranted(granted)
        .build();
  }

  public static RaftMessage voteRequest(String from, int term, Candidacy candidacy) {
    return FACTORY
        .createVoteRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setLastLogIndex(candidacy.getLast())
        .setLastLogTerm(candidacy.getLastTerm())
        .setSticky(candidacy.getSticky())
        .build();
  }

  public static RaftMessage vote(String from, int term, boolean granted) {
    return FACTORY
        .createVoteResponseBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setGranted(granted)
        .build();
  }

  public static RaftMessage takeOver(String from, int term, Candidacy candidacy) {
    return FACTORY
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(GROUP)
        .setSender(new Peer(from))
        .setTerm(term)
        .setLastLogIndex(candidacy.getLast())
        .setLastLogTerm(candidacy.getLastTerm())
        .build();
  }

  /** What MicroRaft starts from: a snapshot at the applied point, and the log above it. */
  static RestoredRaftState restored(String self, DurableLog log, Point applied) {
    Members members = applied.getMembers();
    var view = view(members.getIndex(), everyone(members), Peer.all(members.getVotersList()));
    var chunk =
        FACTORY
            .createSnapshotChunkBuilder()
            .setIndex(applied.getIndex())
            .setTerm(applied.getTerm())
            .setGroupMembersView(view)
            .setSnapshotChunkCount(1)
            .setOperation(SNAPSHOT)
            .build();
    long next = applied.getIndex() + 1;
    return new RestoredRaftState(
        // The voting flag is derived, since MicroRaft throws if a stored flag lags behind the
        // snapshot.
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Peer(self))
            .setVoting(members.getVotersList().contains(self))
            .build(),
        // The initial members are left out, since MicroRaft would refuse to take one back as a
        // learner.
        view(0, List.of(Peer.NOBODY), List.of(Peer.NOBODY)),
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(log.term())
            .setVotedFor(log.vote().isEmpty() ? null : new Peer(log.vote()))
            .build(),
        FACTORY
            .createSnapshotEntryBuilder()
            .setIndex(applied.getIndex())
            .setTerm(applied.getTerm())
            .setGroupMembersView(view)
            .setSnapshotChunks(List.of(chunk))
            .build(),
        entries(next, log.recent().from(next, Integer.MAX_VALUE, Integer.MAX_VALUE)));
  }

  static Members members(
      long index, Collection<RaftEndpoint> everyone, Collection<RaftEndpoint> voters) {
    var members = Members.newBuilder().setIndex(index);
    for (RaftEndpoint member : everyone) {
      if (voters.contains(member)) {
        members.addVoters(Peer.nameOf(member));
      } else {
        members.addLearners(Peer.nameOf(member));
      }
    }
    return members.build();
  }

  private static List<LogEntry> entries(long firstIndex, List<Entry> entries) {
    var translated = new ArrayList<LogEntry>(entries.size());
    for (Entry entry : entries) {
      translated.add(
          FACTORY
              .createLogEntryBuilder()
              .setIndex(firstIndex + translated.size())
              .setTerm(entry.getTerm())
              .setOperation(entry.hasMembers() ? change(entry.getMembers()) : new Payload(entry))
              .build());
    }
    return translated;
  }

  /**
   * Builds a membership change that names no changed member. MicroRaft would shut down a replica
   * that met its own past removal in the log.
   */
  private static Object change(Members members) {
    return FACTORY
        .createUpdateRaftGroupMembersOpBuilder()
        .setMembers(everyone(members))
        .setVotingMembers(Peer.all(members.getVotersList()))
        .setEndpoint(Peer.NOBODY)
        .setMode(MembershipChangeMode.ADD_LEARNER)
        .build();
  }

  private static List<RaftEndpoint> everyone(Members members) {
    var everyone = new ArrayList<>(Peer.all(members.getVotersList()));
    everyone.addAll(Peer.all(members.getLearnersList()));
    return everyone;
  }

  private static RaftGroupMembersView view(
      long index, List<RaftEndpoint> everyone, List<RaftEndpoint> voters) {
    return FACTORY
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(everyone)
        .setVotingMembers(voters)
        .build();
  }
}
