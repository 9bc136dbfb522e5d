# 422. A reply to a question can go to an earlier wait that a rewind has restarted

## How it showed

A workflow asks twice, by calls marked `.question()`, with both replies on one channel. The first wait times out, the second question is sent, and a changed price restarts the first wait.
The yes to the second question comes then, and is committed as the reply to the first. With deeds in place of the questions, it goes to the second wait.

## Cause

No wait has taken the reply, so it is not late. Only an owed deed kept an untaken tuple from a wait, and only from one with a timeout.

## Fix

One rule for deeds and questions replaced that for owed deeds. When a call leaves after timeouts, from any branch, `FollowUps` notes that in a memo. In another run an untaken tuple that would have
ended those waits needs proof. The run has it if it has had those very timeouts, or has made the waiting branch's next call again, or has made all calls of the earlier runs.

Without proof, a timed wait passes over the tuple while timeouts are missing, as it does for one that was taken. Any other match pauses the workflow. So does a wait that follows a newer call.

If a run returns without having read the channel after the call, that call asked for no reply there, and its memo is dropped. Otherwise a workflow that collects a batch until a timeout,
and then asks a question about it, would pause whenever a rival took one of its tuples.

## The options

| A restarted wait passes over an untaken tuple | Verdict |
| --- | --- |
| Until the run has had as many timeouts | It delays loops that ask nothing, and an added wait brings the bug back. |
| Until the question is asked again, with no exception | If the first question names the price, a timely yes to the *new* first question goes to the second wait. So passing over can be wrong too. |
| Never: the workflow is paused | Never wrong, but it pauses every loop that asks between its polls. |
| Until the question is asked again, but a wait after a newer call gets it | Built first, as a second mechanism beside that for deeds. It still gave the yes to the first wait if that followed a look-up of the new price, or had lost its timeout, or if another branch asked the second question. Deeds had the first two holes as well. |
| As in the fix | Chosen. Where the tuple may be for either wait, only a pause is right. |

With one memo for a rewind in vain, `aChoiceGetsItsSpareAlternativeAndNotTheOneThatCameLate` paused: keeping the spare tuple used up the choice's one chance to pass over the late one.
So keeping has a memo of its own, and a spare copy costs one more rewind, which sends nothing.

The simulation then found two needless pauses. A call that the timed-out wait had followed, and that was still open, counted as a newer one.
And a sandbox drains before its check, so a rewind carried over a memo about a call that never left.

## Cost

- A loop that asks between its polls gets its tuple late after a rewind, by at most as many polls as it had made. If its question has changed, it is paused.
- If such a loop reaches a deadline first, it gets the tuple at its commit, as a spare copy. If it would send a new deed before that, it is [paused](420-deed-after-a-false-timeout.md).
- A wait that has lost its timeout needs a waiver even for a reply of its own.

## Test

`ReplyDuringARewindTest`, and `ImprovisationModel.judgeSignals` in the simulation, with the planted `reply-goes-to-restarted-wait`.
