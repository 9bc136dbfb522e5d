# 105. A call kept its first timeout after a rewind

**Closed by [the rule of rewinds](../rewinds.md),** which replaced every fix below.

Fixed in part.

## How it showed

A tester of the workflows had a tuple change a call's timeout from 3 s to an hour, on three real nodes with no fault. After the rewind the service's reply got 410, and the workflow aborted as timed out "with a timeout of 3600 s".
A timeout is promised not to be early.

## Cause

A call's key and note leave out its timeout. That keeps the call from being sent again, but it also kept its deadline.

## Fix

A history has the timeouts of the open calls, and a `TIMED_OUT` says after how long it came. If the program now asks for another, the worker hands the call to the home again (`KnownCalls`), which decides (`CallTable.retime`):

| The call | What happens |
| --- | --- |
| Is open | It gets the new timeout, from when it was recorded. If it had none, from now, since that time is not stored. |
| Has timed out, and the longer timeout has passed too | Its answer stays, in its old place among the answers, so a race keeps its winner. |
| Has timed out, after a 202 | It waits for its reply again. Nothing is sent. |
| Has timed out, is keyed, and had no 202 | It is sent again under its key. |
| Has timed out, and its service was told so; or is a once call that had no 202 | It is `LOST`. No answer can come, and a new call could repeat its effect. |

Only the home's clock can tell whether the longer timeout has passed. So the worker delivers no later answer until the home has decided, and then loads the workflow anew.

## The fix caused two bugs

A tester of the fix found both, on three real nodes with no fault.

- **An order was refunded and also shipped.** A call's timeout and a sleep after it had beaten an approval. The longer timeout had passed too, so the home let it stand. But asking the home had made the call count as new, so the sleep started again, and lost.
  Such a call now keeps its old place among the calls.
- **A workflow committed "nobody answered".** The question to the home also sent a new branch's call. After the load that call no longer counted as new, so an expired timeout [left it no time](24-early-timer-after-a-rewind.md).
  The worker now does not ask if that could happen (`KnownCalls.aLoadMayLeaveNoTime`), and delivers the old `TIMED_OUT`.

Both repairs undo a part of the fix. `RefundsTest` fails without either.

## What is left

A call stays timed out if another branch waits for a timer that has expired, or for a new call while an expired timer has not been reached yet. A sleep after a timeout that is undone keeps its old deadline:
the worker would have to make the call count as new only once the home has decided. `KnownOrderBugsTest` shows both.

A once call without a 202 is `LOST` at its first timeout, since its sender then closes the connection. The sender would have to hear of the new timeout, and often nobody knows of it yet: a workflow finds out that its view is false only when it goes on.
One that never got a connection could safely be sent, but is `LOST` too. A call that was recorded before format 8 was on keeps a `TIMED_OUT` that it has got.

## Test

`ChangedTimeoutsTest`, and `KnownOrderBugsTest.aCallGetsTheLongerTimeoutThatARewindHasGivenIt`. `soDoesAOnceCallThatItsServiceHadNotAccepted` shows what is left, and is expected to fail. So does `KnownRaceBugsTest`, for a service that knows of the timeout, and for a new call beside it.

## Cost

Format 8: a flag in each call that has a timeout, two fields in its `TIMED_OUT`, and a number for each open call in a history. Undoing a timeout takes one more append and a load.
A keyed call can now be `LOST`.
