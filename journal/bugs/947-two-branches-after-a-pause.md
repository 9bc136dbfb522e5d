# 947: After a pause, one branch's later tuple beat another's message

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** A withdrawn order bought an offer.

**Cause.** The fix of 806 covered only a choice within one match.

**Fix.** A message that is due goes before every waiting read. The opposite order is now wrong: a tuple that came first during the pause loses. Telling them apart needs the position at which a tuple was put, which shards do not keep.

**Test.** `RepliesTest.aMessageThatCameDuringAPauseBeatsALaterTuple`.

**Why the simulation missed it.** No program races a message against a tuple.
