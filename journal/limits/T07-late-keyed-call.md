# T7. A keyed call can arrive after its answer was recorded

**Narrowed, and no fix is possible for the rest. Known issue 79.**

[Bug 23](../bugs/23-late-calls.md) removed the late sends that a sender can notice. For the rest, take a worker that is given a keyed call and falls silent.

1. It died just before it sent the call. The home must have it sent again, or the workflow never ends.
2. It sent the call, or is frozen just before its write, and the bytes arrive a minute later.

The home sees the same silence in both. So in the second it sends again too, records that answer, and the first request then arrives. Nothing can recall it.
It has the same key and bytes, and its answer is not used.

An answer whose sender dies before it is recorded is the same case: to the home it looks like a call that was never sent.
A program that prefers a lost call to a repeated one makes a once call.

`AssumptionsTest.noKeyedCallArrivesAfterItsAnswerWasRecorded` is expected to fail.
