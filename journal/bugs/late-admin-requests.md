# A thawed node carried out old requests, and undid later ones

## How it showed

A tester of the clients froze a node. A deploy, a change of a trigger and the deletion of another timed out there, and succeeded at a second node. Later requests replaced all three.
When the node thawed, it rolled back the deploy, reverted the one trigger and deleted the other.

The same tester dropped the first response to `discard`, `answer` and `triggers --delete`. The client's repeat was told that there was no such call or trigger, or that the call had an answer already.

## Cause

An operator's request said nothing of when it began. Each compared and set only against what it read when the node got to it.

## Fix

A request carries a fencing token, its *stamp*: a position that the client takes before its first try (`Stamps`). What it changes records the stamp in the same commit, and refuses lower ones.
So it does not matter whether a try waited in a socket, in a node or between nodes. A request that finds nothing to change records its stamp too, and so shuts out one that its client gave up.

| What changes | Where its stamp is |
| --- | --- |
| A workflow type, a service, a node's drain, the write mode | In the view, for the latest 256. The latest that was dropped stands for all others. |
| A trigger | In a tuple that outlives it, for at least as many names (`TriggerFence`). It also notes a deletion, for the repeat. |
| A workflow's pause, and its undelivered calls | In its record. The repeat of a command is confirmed and does nothing, since the workflow may have paused itself again. |
| A workflow's program | In its record too, once it is migrated. A migration stops if the type was deployed, or the workflow paused or resumed, after its stamp. |

A request without a stamp gets one from the node, which then drops it if its connection is closed. An answer by hand counts as recorded if the call has that very answer.

Remembered request ids lost: they know only requests that took effect, and not one that its client gave up. Deadlines lost, since they need clocks that agree.

## What a tester of this fix found

- A migration recorded no stamp, so an earlier pause that came late still paused the workflow. The entry that changes the program now records it.
- A refused request records no stamp, so a try that a proxy had held could take effect after the client had reported a refusal. The client now reports an unknown outcome
  if an earlier try may have reached a node. That costs a definite refusal after a timeout or a 503.
- Once 256 names of triggers had been used, each claim of a new one dropped the same oldest stamp, so concurrent claims starved. Now 512 are kept, and the older half is dropped at once.
  A change of a trigger reads up to twice as many stamps.

- The author found by reading that a migration could report a workflow as `refused`, while an earlier try that had got no answer passed the checks later, and moved it.
  The home now records the stamp of a refusal before it is reported, and shuts out migrations up to that stamp. That costs a log entry for each refusal, so none is reported while the cluster is read-only.

Their tests are in `LateRequestsTest` and `ClientTest`.

## Requests without a stamp (known issue 102)

A plain HTTP request without a stamp still counted as new if the node read it before it heard that the client had gone, as behind a proxy. Nothing in it shows its age.

| Option | Verdict |
| --- | --- |
| Prove that the client is still there, by an interim response or a ping | It proves only that the nearest proxy is. |
| Redirect with 307 to the same URL with a stamp | Sound, since a client that has given up does not follow. But `curl` without `-L` exits with 0 and has changed nothing. |
| Refuse every request without a stamp | Sound and the simplest. It was the first plan, but it breaks each script that sets something up once, which can undo nothing. |
| Give it the lowest of all stamps | A wrong guess. A late request *with* a stamp would then undo it. |
| Check it as the oldest, and record it as the newest | Sound, and landed first. But no script could then change a thing twice, and three of our own reproductions broke. |
| **Date it by its arrival, and do the above only if the node cannot** | Chosen. |

The node dates a request if it has a stamp within a second of reading it, and its lane has had no stall of over a second since a second before that (`Stamping`).
Any other may have waited in a frozen or cut-off node, and is *undated*. It may only be the first to change a thing, and gets 412 otherwise. One function, `Stamps.mayPrecede`, decides that in the same commit as the change,
for the view, for triggers and for workflows. The console now takes stamps too, and the Java client no longer goes on without one.
The repeat of an undated request that had taken effect gets 412 as well, whose text says so.

The cases are in `LateRequestsTest` and `LateModeChangeTest`, and `late_admin_requests.py` holds such requests in a frozen node with their connections open.

## What is left

- What is held *before* it arrives cannot be told from a new request. In one history a client sends A, gives it up and sends B, and a proxy then delivers A. In the other it sends B and then A.
  The node gets the same bytes at the same times, and must refuse A in the first and obey it in the second. Only a stamp tells them apart, so this is an assumption in the promises.
- So is a client that gives up within about two seconds, if the node does not see it hang up. And a lane that takes over a second after a thaw to reach a waiting request takes it for new.
- An undated migration cannot tell which deploy its sender meant. Like any, it moves a workflow only to the latest, and only if the journal replays there.
- All tries have one stamp, so a node's refusal of one does not shut out another. A plain HTTP client must draw the same conclusion as the Java client.
- Founding, adding shards, the steps of a restore and `unsafe-trust-disk` carry none. No later request takes any of them back, so a late one has nothing to undo.

## Test

`LateRequestsTest` and `AfterCommitTest.theRepeatOfAResendOrOfADiscardIsConfirmedAndDoesNothing`, which fail if stamps are not given out. `AfterCommitTest.aDiscardThatFoundNoCallDoesNotMeetLaterOnes` failed until a refusal was recorded too. `RepairIT` repeats an answer.
`ReproductionsIT` runs [late_admin_requests.py](../../verification/reproductions/late_admin_requests.py) on real nodes, where it failed before the fix.

The testers' scripts were run again on real nodes at `5b7ccb4f`. The one with the thawed node passed. **The one with a proxy that holds requests still fails**, in one of its two cases.
Its late pause gets 412. Its late schedule gets 200 and is defined, though another node had refused the same request. The command had said that an earlier try may still take effect,
so its answer was true, but the script demands that the try is shut out. That is the third item above.

## Cost

Each such request takes one more round trip to a node, and two positions. So `pause`, `resume`, `resend` and `discard` now need the control group, which they did not.
A change of a trigger takes one more transaction, even if it changes nothing, and a deploy that changes nothing makes a new view.
Of two requests for one thing at the same moment, the earlier may get 412. New fields in the view, in requests and in workflows' records, all in format 8.
