# 806: After a pause, a later tuple beat a recorded message

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** A buyer withdrew while the order was paused. An offer came later, and the resumed order bought it.

**Cause.** The scheduler read the space before it delivered recorded messages.

**Fix.** A choice that has a private alternative first gets the messages, and the answers to calls, that are already recorded. It costs nothing.
Two branches that race a message against a tuple were not covered at first (947).

**Test.** `RepliesTest.aMessageThatCameDuringAPauseBeatsALaterTuple`.

**Why the simulation missed it.** No program chose between a mailbox and the space.
