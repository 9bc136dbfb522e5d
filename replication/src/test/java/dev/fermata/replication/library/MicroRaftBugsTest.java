package dev.fermata.replication.library;

import static dev.fermata.replication.library.BareGroup.members;
import static dev.fermata.replication.library.BareGroup.snapshot;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.replication.library.BareGroup.Name;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The bugs of journal/microraft-bugs.md, in its order. Each test passes while its bug is there. */
class MicroRaftBugsTest {
  private final BareGroup group = new BareGroup();

  @Test
  void aRemovedNodeCountsItsOwnVote() {
    RaftNode a = group.found("ABCD", "ABCD");
    group.links = (_, to, _) -> !to.equals("A");
    a.changeMembership(new Name("A"), REMOVE_MEMBER, 0);
    group.runFor(100);
    group.connectOnly("CD");
    group.runFor(30_000);
    assertThat(group.write(group.leaderAmong("CD"))).isPositive();

    // The voters are B, C and D. Only B votes for A, and neither has the write.
    int before = a.getTerm().getTerm();
    boolean[] led = {false};
    group.links =
        (from, to, message) -> {
          led[0] |=
              from.equals("A")
                  && message instanceof AppendEntriesRequest
                  && message.getTerm() > before;
          return "AB".contains(from) && "AB".contains(to);
        };
    group.runFor(30_000);
    assertThat(led[0]).isTrue();
  }

  @Test
  void halfOfFourCommitWhileTheOtherHalfCanElect() {
    RaftNode a = group.found("ABCD", "ABCD");
    group.links =
        (from, to, message) ->
            !(from + to).contains("A")
                && !(to.equals("B") && message instanceof AppendEntriesRequest)
                && !(from.equals("B") && message instanceof PreVoteRequest);
    a.changeMembership(new Name("D"), REMOVE_MEMBER, 0);
    group.runFor(30_000);
    long acknowledged = group.write(group.leaderAmong("CD"));

    group.connectOnly("AB");
    group.runFor(60_000);
    assertThat(acknowledged).isPositive();
    assertThat(group.write(a)).as("A commits a history without that write").isPositive();
  }

  @Test
  void aRefusedPreVoteDoesNotTeachItsTerm() {
    group.restore("B", true, 2, snapshot(1, members(0, "ABC")), 1);
    group.restore("C", true, 5, snapshot(1, members(0, "ABC")), 0);
    group.runFor(3_600_000);
    assertThat(group.leaderAmong("BC")).isNull();
  }

  @Test
  void aVotingFlagBehindTheSnapshotCannotBeRestored() {
    assertThatThrownBy(() -> group.restore("D", false, 1, snapshot(9, members(8, "ABCD")), 0))
        .hasRootCauseInstanceOf(NullPointerException.class);
  }

  @Test
  void removingTheTargetOfATransferRefusesWritesForEver() {
    RaftNode a = group.found("ABC", "ABC");
    group.connectOnly("AB");
    a.transferLeadership(new Name("C"));
    a.changeMembership(new Name("C"), REMOVE_MEMBER, 0);
    assertThatThrownBy(() -> group.runFor(60_000)).hasMessageContaining("Unknown follower");
    group.runFor(60_000);
    assertThat(group.leaderAmong("A")).isSameAs(a);
    assertThat(group.write(a)).isZero();
  }

  @Test
  void aLeaderWithAFullLogNeverCommits() {
    group.config =
        RaftConfig.newBuilder()
            .setCommitCountToTakeSnapshot(10)
            .setMaxPendingLogEntryCount(10)
            .build();
    for (String name : List.of("A", "B", "C")) {
      group.restore(name, true, 1, snapshot(10, members(0, "ABC")), 21);
    }
    group.runFor(60_000);
    assertThat(group.write(group.leaderAmong("ABC"))).isZero();
  }

  @Test
  void aSnapshotSoonAfterARestoredOneUncoversEmptySlots() {
    group.config = RaftConfig.newBuilder().setCommitCountToTakeSnapshot(100).build();
    group.restore("A", true, 1, snapshot(97, members(0, "ABC")), 0);
    group.restore("B", true, 1, snapshot(97, members(0, "ABC")), 0);
    group.runFor(20_000);
    RaftNode leader = group.leaderAmong("AB");
    group.write(leader);
    assertThat(group.write(leader)).isEqualTo(100);

    // The leader now believes that it holds entries 91 to 97, and so offers C no snapshot.
    RaftNode c = group.restore("C", true, 1, snapshot(1, members(0, "ABC")), 0);
    try {
      group.runFor(60_000);
    } catch (NullPointerException _) {
      // The same failure, when a timer's task meets it.
    }
    var report = c.getReport();
    group.runFor(1);
    assertThat(report.join().getCommitIndex()).isEqualTo(1);
  }

  @Test
  void aLearnerKeepsALeaseAlive() {
    RaftNode a = group.found("ABCD", "ABC");
    group.links = (from, to, _) -> "AD".contains(from) == "AD".contains(to);
    group.runFor(60_000);
    assertThat(group.write(group.leaderAmong("BC"))).isPositive();

    var read = a.query("read", QueryPolicy.LEADER_LEASE, Optional.empty(), Optional.empty());
    group.runFor(1);
    assertThat(read).isCompleted();
  }

  @Test
  void aSnapshotIsAcknowledgedToNull() {
    RaftNode a = group.restore("A", true, 1, snapshot(1, members(0, "ABC")), 0);
    a.handle(
        BareGroup.MODELS
            .createInstallSnapshotRequestBuilder()
            .setGroupId("group")
            .setSender(new Name("B"))
            .setTerm(1)
            .setSenderLeader(false)
            .setSnapshotIndex(9)
            .setSnapshotTerm(1)
            .setTotalSnapshotChunkCount(1)
            .setSnapshotChunk(snapshot(9, members(0, "ABC")))
            .setSnapshottedMembers(List.of())
            .setGroupMembersView(members(0, "ABC"))
            .build());
    group.runFor(1);
    assertThat(group.sentToNull).hasSize(1);
  }
}
