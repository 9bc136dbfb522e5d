# A true 409 to a shared key became a timeout

## How it showed

A consumer creates something with a keyed call that has a timeout, and takes 409 for "exists already". Its first attempt creates it, and then aborts.
Every later attempt got `TIMED_OUT`, though the service answered each request, and so none could commit. An operation with a business key never saw a true 409 either.

With a once call, the later attempt got the 409 with `mayHaveActed()` false, though the service may have been at work on that very key.

## Cause

A 409 to a shared key counted as an unknown outcome of the call's own, which is waited out until the timeout. And only a keyed call was ever in doubt.

## Fix

While the call has no unknown outcome of its own, it tries again for ten minutes at most, and only while twice its next wait is left of its timeout. Then the 409 is its answer.
Any 409 to a shared key says that the service may have acted.

Keeping the last 409, to hand it over at the timeout, would be exact. It lost since each such call would store a response of up to 1 MiB.

## Test

`UnknownOutcomesTest`: `aConflictThatOnlyASharedKeyExplainsReachesTheProgramBeforeItsTimeout` and `aConsumersLaterAttemptLearnsOfAConflictWithItsEarlierDeed`.

## Cost

A true conflict still takes up to ten minutes to arrive. A last response that is slower than the wait before it can still end as `TIMED_OUT`.
