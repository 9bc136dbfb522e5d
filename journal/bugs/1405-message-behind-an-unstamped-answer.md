# 1405: A tuple passed a message that was behind an answer with no position

**Found by.** The simulation's dialogues, run [alone](../order-of-arrival.md#finding-rare-orders). A model that wrote none of the code also saw it on real nodes (1664).

**How it showed.** After a fault, a later tuple won a race against a message.

**Cause.** A tuple was compared only with the next recorded input. If that had no position, the tuple passed it and all behind it.

**Fix.** An input also goes first if one that was recorded after it came before the tuple.

**Test.** `RacingInputsTest.aTuplePassesNoMessageThatIsBehindATimerWithNoKnownPosition`.

**Cost.** None.
