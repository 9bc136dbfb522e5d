# A cancelled call stayed at its sender

**Found by.** A tester of faults at the peak.

**How it showed.** With `first(n)` and a supplier that hung, cancelled requests filled the heap in two minutes. After 16,000 cancels they held every socket, so a supplier that had recovered got no calls.

**Cause.** The home stopped counting a call that was given up, and nothing told the process that had sent it.

**Fix.** `OpenCalls` asks the home about each request that stays open, and the transport drops those that are no longer wanted, with their sockets and their room on disk. See [the design](../given-up-calls.md).
Small calls in flight were bounded only for each shard and service, and are now charged to `requests_in_flight`.

**Tests.** `GivenUpCallsTest` and `HttpCallTransportTest.aRequestThatIsTakenBackEndsAndFreesItsConnection`. The older tests counted calls at the home, where they did end.

**Rerun.** The tester's script for the heap and the one for the sockets both passed on four cores. I did not run them there without the fix.

**Cost.** Each pushed call enters and leaves two sets on its lane. A workflow whose requests stay open for over a second causes a confirmed read after 1, 3, 7, 15 and 31 s, and then every 16 s. With 1.6 GB of heap, a node's homes send one service about 16,000 calls at once.
