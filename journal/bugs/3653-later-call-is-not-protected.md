# 3653. Accepted workflows time out if the limited call is not their first (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** A purchase got a quote in 8 s, and then asked a bank with a rate of 20 calls a second and a timeout of 10 s. Clients offered 200 a second. The gate swung between open and shut, and 85% of the accepted purchases timed out in the home's own queue.

**Cause.** `StartGate.gapMillis` looks only at the calls that are queued now. It does not count the accepted workflows that have yet to make their call. This comes from reading the code, and no fix has been tried.

**Test.** `LaterLimitedCallTest` has a case that is expected to fail. Its control, which passes, asks the bank first.
