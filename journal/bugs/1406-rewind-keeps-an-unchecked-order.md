# 1406: A rewind keeps an order that the home has not checked (fixed)

**Found by.** The simulation's dialogues, run [alone](../order-of-arrival.md#finding-rare-orders), in one of 2,000 seeds.

**How it shows.** A message is recorded, and then a tuple is put. The worker reads the tuple before it hears of the message, and is rewound in that same step. The tuple wins the race.

**Cause.** The home refuses an append whose tuple has passed an input. But the rewind comes before that append. It keeps the tuple's line, and forgets its position.

**Fix.** The lines went with the transcript, so a retry decides the order afresh. It also keeps the tuple's position, so that the home checks the order of the events that stay. See [the new rule](../replay-retry-or-pause.md).

**Test.** `RacingInputsTest.aRewindKeepsNoTupleAheadOfAMessageThatWasOnItsWay`.
