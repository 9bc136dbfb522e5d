# 3652. In a flood, retries and after-commit calls got none of a service's rate

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** A bank had a rate of 20 a second, and clients offered 40 workflows a second. A call that got one 503 was never sent again. With the manual's recipe for a payment, the bank got 1,088 authorizations in a minute, and no capture.

**Cause.** `ServiceCalls.offer` gave every permit to first attempts before any other section had a turn. The gate aims at a standing queue of first attempts, and counted no other calls. So that section was never empty.

**Fix.** Early retries go before first attempts, and first attempts take turns with all other sections. For a service with a rate, a limit or pull workers, the gate's wait also counts the after-commit calls, notices and endings that have not been tried yet. So their backlog cannot grow without bound, even if each workflow makes many.

**Test.** `StarvedCallsTest`, whose two marks are gone.

**Cost.** A large backlog of after-commit calls now holds back the starts of types that call the same limited service with a timeout, until it has drained. That is the rule that accepted work goes first.

**Options that lost, by reasoning only.** Strict priority for after-commit calls would let a backlog of them starve calls that have timeouts. Turns alone, with no count at the gate, keep up only if a workflow makes no more after-commit calls than awaited ones.
