# Bugs in MicroRaft 0.9

Written to be sent to MicroRaft's maintainers; that has not been done yet. None needs a damaged disk. The first two lose
acknowledged writes.

Each has a reproduction of a few lines in
[`MicroRaftBugsTest`](../replication/src/test/java/dev/fermata/replication/library/MicroRaftBugsTest.java), in this
order. It runs the unmodified library on one thread in virtual time, and together with `BareGroup` beside it needs only
MicroRaft, JUnit and AssertJ. A test passes while its bug is there, so an upgrade shows which ways round can go.

```sh
mvn -pl replication -am test -Dtest=MicroRaftBugsTest
```

## 1. A removed node counts its own vote

Leader A of {A, B, C, D} appends its own removal, which reaches the others. C and D elect a leader and commit a write,
as a majority of {B, C, D}. A then stands, and wins with B's vote alone. Neither has the write.

`RaftState.toCandidate` and `initPreCandidateState` grant the local vote without asking whether the local node is a
voting member. **Suggested fix:** count it only if it is. **Here:** a replica that is no voter never stands
(`ONLY_VOTERS_STAND`), and a leader hands over before it is removed.

## 2. Half of an even group commits while the other half can elect

Leader A of {A, B, C, D} appends D's removal, which reaches nobody. C or D is elected with B's vote, and commits a
write on C and D alone. A then wins with B's vote, as a majority of {A, B, C}, and commits another history.

`RaftState.logReplicationQuorumSize` is one less than a majority for four or more voters if their number is even. That
meets every election quorum of the same members, but not those of the members less one, which an uncommitted entry
elsewhere may have put in force. **Suggested fix:** always use a majority. **Here:** acknowledgements are capped at
what a true majority holds (`TRUE_MAJORITY_WHEN_EVEN`).

## 3. A refused pre-vote does not teach its term

Of {A, B, C}, A is down. B has term 2 and the longer log, and C has term 5. C refuses B for its term, and B refuses C
for its log. There is no leader until A returns.

`PreVoteResponseHandler` ignores a higher term. **Suggested fix:** become a follower in that term. **Here:** the term
is injected (`LEARN_TERM_FROM_PRE_VOTE`).

## 4. A voting flag that lags behind the snapshot cannot be restored

A learner stores a snapshot in which it is a voter, and crashes before it stores its own promotion. Building the node
again throws `NullPointerException`, every time.

`RaftState`'s restoring constructor calls `installGroupMembers`, which persists the promotion, before it assigns
`store`. **Suggested fix:** assign it first. **Here:** the flag is derived from the members, and never stored.

## 5. Removing the target of a leadership transfer refuses writes for ever

Call `transferLeadership(C)` while C is unreachable, then remove C. The transfer's retry throws, as C has no
`FollowerState`, and is not scheduled again. The transfer never ends, and `canReplicateNewOperation` stays false.

That method lets a change of members through during a transfer. **Suggested fix:** refuse it, or fail the transfer.
**Here:** the library's transfer is not used, and a hand-over holds up changes of members.

## 6. A leader with a full log never commits

Every election adds an entry whether or not the log is at `maxPendingLogEntryCount`, so a run of terms without a commit
fills the ring. `appendNewTermEntry` then throws, and the node leads without an entry of its own term. It can commit
nothing, so nothing is ever freed.

**Suggested fix:** let the ring grow. **Here:** the node is built again with a larger ring before it is full
(`ROOM_FOR_NEW_TERMS`).

## 7. A snapshot soon after another uncovers empty slots

With a snapshot every 100 entries, restore a node from one at index 97. At index 100 it keeps a tenth of the interval,
and "truncates" up to 90. That moves the ring's head *back* from 98 to 91, so `containsLogEntry` is true for entries
that are null. As leader it throws whenever a follower needs them, and that follower never catches up.

`takeSnapshot()` on demand is one way to get such an index. **Suggested fix:** `RaftLog.truncateLogEntriesUntil` must
never lower the head. **Here:** the interval is 16, for which only one entry is kept.

## 8. A learner keeps a lease alive

Leader A of voters {A, B, C} is cut off together with learner D. B and C elect a leader and commit. A goes on leading
and answering `LEADER_LEASE` queries, with stale data, for as long as D replies.

`LeaderState.quorumResponseTimestamp` counts all followers. **Suggested fix:** count voters. **Here:** no leases are
used, and the guard has its own check (`LEADER_NEEDS_PROVEN_MAJORITY`).

## 9. A snapshot is acknowledged to `null`

A node that knows no leader, and gets a snapshot's last chunk from a follower, calls `Transport.send(null, ...)`.

**Suggested fix:** `InstallSnapshotRequestHandler` should send nothing then. **Here:** the library's snapshots are
never sent.
