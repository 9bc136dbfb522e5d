# 1906. An answer by hand erased a deed's withdrawal

**Found by.** A model that wrote none of the code, on real processes.

**How it showed.** An operator failed the withheld deed of a second attempt. The third sent the withdrawn key unasked, and committed.

**Cause.** The mark passed on only if the call was given up.

**Fix.** It passes on until an operator has the key sent again.

**Test.** `ConsumerDeedsTest.aWithdrawalOutlastsAnAnswerByHand`.

**Cost.** Each later attempt pauses too.
