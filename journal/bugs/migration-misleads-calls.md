# Ways in which a migration repeated or misdirected a call

A tester of the operator's tools found them, on three nodes with no fault. The author found the second half of the first.

## Draws lost their notes

A workflow with a checkpoint was migrated. A rewind then gave its charge another `random()`, and the card was charged twice.
Notes on draws, forks and timers hold for one program, and a worker takes them anew as it replays. But no worker replays what lies
before the checkpoint that a migration installs, nor a journal that a rewind had cut before the migration.

The verdict now has the notes of both, and the home stores them in the same entry. Before format 8, the checkpoint is left out instead,
and a workflow whose cut-off calls follow draws is refused until the upgrade is finished.

## A cancelled call could be changed

A once call had reached the bank and was cancelled. The new code changed its request, and a rewind sent that under a new key.
`CallTable.made` left out all that was cancelled. It now leaves out only cancelled timers.

## The old code's calls stayed open

After `--allow-repeats`, a wrong charge that had never left went out after the corrected one, and an approver got no notice.
The flag skipped the comparison of calls, so nobody knew which were left behind. The verdict now lists them. The home cancels the open
ones, and marks them all, so that they hinder no later migration. Before format 8, a migration that leaves a call open is refused.

## A `possible-repeat` pause was lifted in passing

The pause stores the consent for whichever run comes next, and a migration ends every pause. So did `resume --all`, which follows
`pause --all`. A migration of such a workflow now needs `--allow-repeats`. `resume --all` leaves it paused, unless that is the `--reason`.

## An open call kept the old code's timeout

A key does not cover a call's timeout, retry policy, notice or kind, so a fix of those was accepted and had no effect. It is now refused.
With `--allow-repeats` the home gives the call the new terms.
A second tester found that this refused every migration once a rewind had changed a timeout, since the home keeps the first. Terms that the old program asks for too are now no change.

## A rewound journal vouched for an open call

The new code changed an open call, but made the old one along a journal that a rewind had cut. The replay on the old program now
also lists the calls that the workflow's own journal leads to, and the new program must make those there. For a workflow that is paused as
`runaway`, the old program is not run beyond the last event, so all its calls are listed. If a rewind has cut some off, it then needs `--allow-repeats`.

## A recorded answer was not tried

The check stopped at the first read of the space, so a fix that failed on another branch's answer was accepted. It now goes on without the space.

## A recorded match was one that the new code could not have made

A `tryTake` that had found nothing was replayed for a `take`, which then returned nothing. And tuples that the old record had rejected stayed
passed over, though the new one accepts them. Both are now a difference from the journal, so the migration is refused.
The journal does not tell malformed tuples from others where one alternative has several patterns on one channel and they were short together. But it then names all their tuples, so the check shares out those that fit, and refuses if they are now enough (`PassedOver`).

## A call that was cancelled by a migration was then lost

A second tester of the operator's tools found this regression. The new code had one more wait before its open once call. The check stops at
that wait, so `--allow-repeats` cancelled the call. The program then came to the cancelled key, got `LOST`, and aborted. A migration back did the same.

A migration's cancellation is now marked `repeatable`, and a once call that meets it moves on to the next key, as a withdrawn keyed call does.
A rewind leads to that same next key.

## An open call kept the old code's meaning of a 202

The same tester found that a fix which added `acceptedIsAnswer()` was accepted, and had no effect. The author found the same for an answer's headers.
Both now count among the call's terms. With `--allow-repeats` a queued call gets the new ones. One that has been sent is made again if its 202 would mean something else.

## An old home hid calls from the check

The same tester migrated at an upgraded node while the others were old. An old home reports no terms and no cancelled calls, so a changed timeout passed.
A new home now marks its report as complete, and without that mark the migration is refused. So such a workflow cannot be migrated until its home is upgraded.
A request that reaches an old node gets that version's checks, which no change here can help.

## Forks took each other's paths

A third tester of the operator's tools found this. A fix added an unrelated lambda, and a later rewind sent once calls again with other random numbers.
A fork is known by the class of its lambda, and those are numbered through their class. So the first `forkEach` now had the name that the second had had, and was offered its paths.

Another program's note on a fork now counts only for a path of which this program has no note. The verdict also has notes on the forks of the rewound journals,
since a branch that was cut off before the migration would otherwise not be found under its new name. A workflow that was never migrated has notes of one program only, so nothing changes for it.

## The new code waited for a call that the old code had cancelled

The third tester also found this. The old code had cancelled a branch, by `cancel()` or through a failure above it, and the fix joined that branch. It derived the call's key, so it passed the check. Then it got `LOST`, and aborted.

The check now refuses a program that gets or awaits such a cancellation beyond the journal's end. With `--allow-repeats` the call is dropped, and so made again under a new key.
A first version let a call pass that was only held back, as the loser of a race. The tester's script showed that it is then lost a little later.
Such a wait now passes only if the old program has it too, as it can after a rewind.
The home now marks every dropped call that is cancelled as `repeatable`, so the same holds if the program comes to it only after a new wait.

## The new code failed in a branch that was not joined yet

The third tester found this too. A fix added a field to an answer's record, and the branch that had made the call failed on the recorded answer. Its parent was waiting for an approver, so the check saw no failure. The workflow aborted at the join.

The check now refuses such a failure, unless the same branch fails with the same class of exception in the old program. It does so even if the parent would catch the exception later, which it cannot know.
Only for this, and for a wait for a cancelled call, it replays the old program and then the new one once more.

## Tests

`MigratedCallsTest`, `MigratedForksTest`, `MigrationCheckTest` and `RepairIT.aPossibleRepeatIsNotResumedInPassing`.

## Cost

New fields under format 8. A long workflow stores its notes once more for each migration. One with cut-off calls that follow draws is
replayed once more, and `--allow-repeats` now replays rewound journals too. A fix that changes a cancelled call is refused even if that was never sent.
A migration that changes a call's terms wakes the workflow.

## Review

A tester of these fixes found that a workflow which a bug had paused could not be migrated once a branch's call had timed out during the pause: the old code never gets that far, so the failure counted as new.
Failed branches no longer count for a workflow that is paused as `failed`, if the new code pauses on failures too. A further tester showed the need for that condition. Nor do failed calls count for one that has stopped in another way (`LateFailuresTest`).

That tester also found that `replay --jar` passed code which fails in a branch that is not joined yet. It now reports that (`InspectorTest.aReplayDiffersIfABranchThatIsNotJoinedYetFails`).
And after two migrations that each added a lambda, an item was still paid twice: an earlier program's note of a fork that was cut off came before the present program's own. The own note now comes first (`NotesTest`).
