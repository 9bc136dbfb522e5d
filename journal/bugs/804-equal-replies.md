# 804: Yes, no, yes was committed as yes, yes, no

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** One branch asked three questions, and one changed price rewound it.

**Cause.** Equal tuples are one row, with the age of the first copy. A take of the oldest kept no memo.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. A wait has a line with what it took, and looks for that first. A `tryTake` after an earlier take of the channel gets a memo.

**Test.** `RepliesTest.equalRepliesKeepTheirPlaces`.

**Why the simulation missed it.** Its signals all differed.
