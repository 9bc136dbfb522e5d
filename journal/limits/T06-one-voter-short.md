# T6. A shard is one voter short while it replaces a node

**Verdict: fixed for five replicas. For three, what is left is [T5](T05-dropped-voter.md) or the loss of a majority.**

A voter that was down had to be dropped before its replacement could be admitted. Four voters survive only one more loss, even if the dropped one returns.
From format 8 on, a group of five [admits the replacement without it](../bugs/60-power-cuts-with-one-of-five-gone.md), promotes that, and only then drops the dead voter. It never has fewer than five.
`ReplacementTest.fiveVotersSurviveTwoLossesAtEachStepOfAReplacement` fails without that.

A group of three drops C, and has two voters until D is promoted. If it loses B just then, there are two cases.

- C is gone for good. Two of three replicas are lost, which is no minority. Keeping C would not have helped.
- C returns. That is T5, for which no fix is possible: C has been away for 20 s, and would have been dropped without any replacement.

A blank node under B's id brings all data back in both (`ReplacementTest.aBlankServerUnderItsNameRepairsTheGroup`).
