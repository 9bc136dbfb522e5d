# 1166: A new message passes an old tuple during a restarted timeout

**Found by.** The simulation's dialogues, in one of about 2,200 seeds.

**How it shows.** One branch's poll times out, and then another takes a tuple from a common channel. After a rewind the poll listens again. A new message is let in, ahead of that older tuple.

**Cause.** A timeout that no call or reply has followed holds nothing back, and the tuple counts as data. It is withheld for its old line, so its position is not compared.

**Fix.** Before a new message or tuple is let in, each open wait that is kept from an older tuple loses its hint. Positions then decide.
And a timer's line that the run can no longer reach does not switch positions off. Nor does a new tuple pass a fired timer, and the messages behind that.

Dropping all old lines was weighed. It would also free the answers that had lost to the timer.

**Test.** `PausedRacesTest.aNewInputPassesNoTupleThatARestartedTimerHoldsBack`, and `RacingInputsTest.aLaterTupleDoesNotPassAMessageThatIsBehindAnOldTimer`.

**Cost.** None.
