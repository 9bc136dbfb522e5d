# 44. A node whose disk was 70% full could not return after a long absence

## How it showed

After 150 s away, the node began to copy all its shards, filled its disk and exited with 74. Each start swept the half copies and began them all again.

## Cause

Each copy is written beside the old state, up to eight ran on each lane, and nothing asked for room.

## Fix

- A copy reserves a quarter more than its old state's size (`RoomForCopies`, shared by all lanes). Copies that do not fit together take turns.
- If one does not fit even alone, the old state is deleted first, but only if the leader has trimmed past the end of this replica's log. That entry was committed without this replica,
  so a majority of others has had all that the state holds. The replica keeps its log and its vote. A state that cannot be read is never deleted for room.
- The size is only an estimate, so a copy is abandoned when the disk comes within its slack of being full: 32 MB and a twentieth of the states. It is tried again later, alone (`CopyAdmission`).
- The log that is kept for a follower is trimmed once it is larger than the spare room.
- A replica that has been told that it needs a copy says so until it has one, so its node is not ready. A learner below the log's floor is not promoted.

What is left: for a moment after its start, before a leader's first append, such a node can still say that it is ready. It answers nothing from its old state.
A large compaction needs more room than the slack, with or without a copy.

## Test

`RoomTest`, whose three cases failed before the fix, and `RoomForCopiesTest`.

## Cost

On a tight disk a return takes longer, and a follower may need a copy after a shorter absence. A replica that crashes between deleting its state and finishing the copy counts as a lost disk.
Each chunk of a copy asks the file system for its free space. No format or message changes.

## Review

Not yet attacked.
