# 3250: A wrong guess rewinds past an approval with no review

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** A purchase saw a lamp in stock, got an approval at 900, and then took the lamp. The lamp was gone, the worker had guessed the take, and the purchase committed 90,000.

**Cause.** A false claim that had been guessed was cut without a review. But a pattern has one claim, so the guess had merged with the real read from before the approval.

**The fix.** A wrong guess is reviewed exactly when any false match would be. A pattern that has a claim is not guessed at all, and nor is anything after a watch has fired.

**Tests.** `InvisibleGuessesTest` and `WorkersAgreeTest`. The planted bug `claimed-pattern-is-guessed`.

**Wrong guesses.** The review alone seemed enough. But on a worker that forgets the workflow at each wait, the test then hung: each wake guessed the take again, and retried it before the earlier read was ever checked. And `WorkersAgreeTest` found a pause that only a wrong guess had caused, in its first 60 seeds.
