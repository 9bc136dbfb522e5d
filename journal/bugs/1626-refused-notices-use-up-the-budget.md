# 1626. Refused onEnd calls used up the retry budget of their service

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** With 600 notices that got 404 for ever, the same service's healthy after-commit calls left at 1.4 a second.

**Cause.** The sections of the queue take turns, but each took all tokens in its turn. So the refused ones spent what each success had earned, and earned none.

**Fix.** The sections that are due share the tokens equally.

**Test.** `SharedRetryBudgetTest`. The simulation's services all recover in the end.

**Cost.** None was measured.
