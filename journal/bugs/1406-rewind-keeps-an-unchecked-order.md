# 1406: A rewind keeps an order that the home has not checked (open)

**Found by.** The simulation's dialogues, run [alone](../order-of-arrival.md#finding-rare-orders), in one of 2,000 seeds.

**How it shows.** A message is recorded, and then a tuple is put. The worker reads the tuple before it hears of the message, and is rewound in that same step. The tuple wins the race.

**Cause.** The home refuses an append whose tuple has passed an input. But the rewind comes before that append. It keeps the tuple's line, and forgets its position.

**A fix.** None has been tried. The head could keep that position, and how many lines were undrained, until the next append. A new input with a lower position would drop those lines, and the append would carry the position.
Dropping them always would lose what tells a rewound run that its timeouts are known.

**Test.** `RacingInputsTest.knownBugARewindKeepsATupleAheadOfAMessageThatWasOnItsWay`.
