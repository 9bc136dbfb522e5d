# 680. A shard stopped for good with all its replicas up

**Fixed.**

## How it showed

The simulation's seed 1000160, at a8f493be. After a power cut of all three, one follower was admitted, and lost power again while the other was still slow. Neither was ever admitted, and the leader never stepped down.

## Cause

A follower is admitted once it holds the leader's whole log. But its acknowledgements must commit nothing until then, so MicroRaft is told only of the committed part, and sent the first batch after that again and again.
With more than one batch uncommitted, the follower never got the rest. Pipelining had made such a tail possible.

Usually a leader with no proven majority steps down, and the next term's entries are all harmless. A unanimous vote keeps it in the lead. So does a stopped voter's proxy, which no seed had shown:
one node is down, a second gets SIGTERM under a heavy load, and the first returns rebooted.

## Fix

`AppendSender` goes on from what an unproven follower has acknowledged. Nothing changes in what counts towards a commit.
Having the leader step down after a while would also end the wait, but needs a timer, and gives up a unanimous vote that may not be had again.

## Test

`RebootTest.twoAreAdmittedThoughMoreThanOneAppendIsUncommitted` and `soIsOneBesideAStoppedVoter`. Both failed before.
