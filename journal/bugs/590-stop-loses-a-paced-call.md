# 590: a node that stopped kept a once call which it had never sent

**How it showed.** A service has `--rate 1/10m`, and a grant takes 1.1 s. Its sender asks the home again (`GrantCheck`), and the home
holds that request until the rate gives another turn. A node that was told to stop meanwhile did not finish its calls. Seen in virtual time.
A real node gives up after 20 s, and its once calls are then `lost`. Deeds that wait for the archive take the same path, also with fast grants.

**Cause.** A sender looked whether it was stopping only when a check was answered. The home answers a wait for a cut within 3 s, but a wait for a turn only at that turn.

**Fix.** `Caller` knows its open checks. A stop cancels them, and hands their calls back at once. The home ignores that for a call which is no longer this grant's.

**Test.** `ClusterWideLimitsTest.aNodeThatStopsHandsBackAOnceCallWhoseLateGrantWaitsForAnotherTurn`.

**Cost.** A deed whose cut was about to be written goes to another node, and waits for the next cut.

**Left as it is.** A late grant uses two turns of its rate. With one, the calls that a stall has held up would all leave together.
