# 422. A reply to a question can go to an earlier wait that a rewind has restarted

## How it showed

A workflow asks twice, by calls marked `.question()`, with both replies on one channel. The first wait times out, the second question is sent, and a changed price restarts the first wait.
The yes to the second question comes then, and is committed as the reply to the first. With deeds in place of the questions, it goes to the second wait.

## Cause

No wait has taken the reply, so it is not late. Only an owed deed keeps an untaken tuple from a wait, and only from one with a timeout.

## Why it is open

The same rule for questions would hit every loop that asks for a status between its polls. After a rewind it would ignore its tuple for as long as it had polled before.
A question is by declaration a call without effect, and one that makes somebody reply has an effect.

## Test

`ReplyDuringARewindTest.soDoesTheReplyToAQuestion`, as a known bug.

## An attempt that was left out

[The patch](../experiments/replies-to-questions.patch) narrows this bug and does not close it. It adds a memo and a new pause, and nobody has attacked it. Its author's account follows.

### Fix

An untaken tuple may be the reply to the latest call. So the first question that leaves after a timeout is noted in a memo, `FollowUp`, with the timeouts before it.
If a rewind undoes those, a timed wait passes over untaken tuples until the run has asked that question again. It does so for at most as many timeouts, and is paused after that.
A wait that follows a call which ended after the question had left is not held, since the reply may be to that call.

A question counts if it comes from the wait's branch, from one below it, or after its join. It does not if a tuple was taken since the timeout: that one is late, and needs proof anyway.

### The options

Only the last two were run. The others were rejected by argument.

| A restarted wait passes over an untaken tuple | Verdict |
| --- | --- |
| Until the run has had as many timeouts | It delays loops that ask nothing, and an added wait brings the bug back. |
| Until the question is asked again, with no exception | If the first question names the price, a timely yes to the *new* first question goes to the second wait. So passing over is not merely late: it can be wrong. |
| Never: the workflow is paused | Never wrong, but it pauses every loop that asks between its polls. |
| As in the fix, with one memo for a rewind in vain | `aChoiceGetsItsSpareAlternativeAndNotTheOneThatCameLate` paused. Keeping the spare tuple used up the choice's one chance to pass over the late one. |
| The same, with a memo of its own | Chosen. A spare copy costs one more rewind, which sends nothing. |

### Cost

- A loop that asks between its polls gets its tuple late after a rewind, by at most as many polls as it had made.
- If such a loop reaches a deadline first, it gets the tuple at its commit, as a spare copy. But if it would send a new deed before that, it is [paused](420-deed-after-a-false-timeout.md), where it used to go on rightly.
  Up to that deed it does just what a survey does that sends a deed before its second question.

### What is left

- The reply goes to the earlier wait if the new run makes a new call right before it. A changed first question and an unrelated call look the same, and only a pause would be right for both.
- So it does if that wait has lost its timeout, as with deeds.
- The memo is evicted like the cut-off question itself, once the call table has too many unused entries.

### Test

`ReplyDuringARewindTest`.
