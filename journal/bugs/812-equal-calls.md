# 812: The manager's yes was committed as the clerk's

**Found by.** The journal had it as a doubt. A model that wrote none of the code showed it on real nodes.

**How it showed.** A rewind added an approver, and each was sent the same request.

**Cause.** Equal calls count in their order, and nothing else was compared.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. Labels and progress count among what came before a reply, so this is paused. If nothing at all tells the rounds apart, the reply still goes by their order.

**Test.** `RepliesTest.aLabelTellsEqualCallsApart`.

**Why the simulation missed it.** Its waits each followed a call of their own.
