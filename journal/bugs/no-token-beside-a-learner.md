# A clean reboot stopped the cluster while a learner was down

## How it showed

The independent check let a node that had been dropped come back, and cut its power while it was a learner. A second node then got SIGTERM and rebooted. No group had a leader until the first was back, though the documents promise that the second counts again at once.

## Cause

A stopping replica left a token only if a voter was silent. But an admission after a reboot waits for the learners too.

## Fix

It asks the learners as well. Only a voter holds a token, as before.

## Test

`RebootTest.aCleanStopNeedsNoOperatorIfTheOneThatIsDownHasJustBecomeALearner`, which failed before the fix.

## Cost

A stop beside a silent learner takes one leader timeout longer, and has a token's usual price. A power cut in that state still waits for the learner, as it does for any node that has just died.

## Review

At first every group asked its learners. A tester of the fix showed that a group of three voters then left a needless token, so that the loss of its holder stopped the shard.
Only a group of two asks them now. `aStopWithThreeVotersUpKeepsTheMarkThoughALearnerIsDown` failed before.
