# `replay --jar` passed code that behaved otherwise

## How it showed

A tester of the operator's tools changed one thing at a time. The replay said "As recorded" if an after-commit call had another request or was gone, if a successor was not started,
and if the call that the workflow still waited for had another request. `Recording.replaysWith` did the same.

## Cause

None of those is in the journal, and the old and the new run were compared only by their endings and their tuples.

## Fix

They are also compared by the calls and starts that they stage, counting repeats, and by what each branch waits for at the end (`Replay.between`).
As for a call in the journal, another timeout or retry policy is no difference.

The same tester found the opposite mistake: unchanged code was said to differ after `too-costly` or `snapshot-too-old`. Those are now known as endings that the cluster imposes.

## Test

`RecordingTest.otherCallsAndStartsAfterTheCommitAreFound` and `anotherRequestIsFoundThoughTheCallIsStillOpen`, and `InspectorTest.anEndingThatTheClusterImposedIsNoDifferenceInAReplay`.

## Cost

None.
