# 25. A keyed call was `LOST` after a rewind

## How it showed

The outside review found it.

A keyed call lost a race and was cancelled. After a rewind it was needed, failed at once as `LOST`, and the purchase aborted.

## Cause

The cancellation was recorded as the call's final answer.

## Fix

When that cancellation is next to be delivered, the call is opened again and sent under its key. A call that loses its race again is not sent.
If the service has had a notice of the cancellation or a 410, it would not answer that key again, so the home marks the call as withdrawn and the program makes
a new one. A cancelled once call stays `LOST`, since it may have arrived.

## Test

`RewindsTest.aCancelledKeyedCallIsSentAgainUnderItsKeyUnlessItsServiceKnows`.

## Cost

Format 7: flags on intents, on cancellations and on posted answers.

## Review

It held against a second reviewer, apart from the race that [bug 9](09-rewind-flips-a-race.md) describes.

In a further review no keyed call was lost. A loser was sent again if the winner first had to make a new call, which is fixed under bug 9.
