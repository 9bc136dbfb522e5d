# 947: A pause decided the race between a tuple and a message

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** A withdrawn order bought an offer.

**Cause.** Nothing said when a tuple had come.

**A fix that failed.** A message that was due went before every read. That only made the opposite order wrong.

**Fix.** Tuples, messages, answers and timers get positions. [The design page](../order-of-arrival.md) has the options and the cost.

**Test.** `PausedRacesTest`, and `RepliesTest.aMessageThatCameDuringAPauseBeatsALaterTuple`.

**Why the simulation missed it.** No program raced a message against a tuple. Its dialogues do, also during pauses.
