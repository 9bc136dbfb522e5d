# 3653. Accepted workflows time out if the limited call is not their first

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** A purchase got a quote in 8 s, and then asked a bank with a rate of 20 calls a second and a timeout of 10 s. Clients offered 200 a second. The gate swung between open and shut, and 85% of the accepted purchases timed out in the home's own queue.

**Cause.** `StartGate.gapMillis` looks only at the calls that are queued now. It does not count the accepted workflows that have yet to make their call.

**Fix.** `HomeQueue` charges each start with the calls that it will make, and paces the starts by that debt as well as by the queue. [One pacer](../one-pacer.md) has the options, the wrong guesses and the costs.

**Test.** `LaterLimitedCallTest`, whose mark is gone, and `TroublesTest`.
