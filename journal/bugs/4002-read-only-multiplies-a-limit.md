# Read-only mode multiplied a low limit, and ended in a burst beyond a rate

**Found by.** A tester, on real processes. An outside review had found the burst, which is 3365.

**How it showed.** A bank with `--limit 3` had six or nine calls at once after 7 s of read-only mode, or after an outage of a standby's store. With `--rate 1/s`, six calls came within a second of `read-only --undo`.

**Cause.** A closed shard did not tick its dispatcher, but the dispatcher still ran on events. So it did just the wrong half of its work. It stopped renewing its report of the calls in flight, which the control group's leader then forgot. And it went on spending turns on offers whose claims waited at the gate, and were all granted together.

**Fix.** `CallDispatcher.tickReadOnly` renews the reports, wants no permit, and offers nothing. An offer that was out when the shard closed keeps its place. Calls that wait for a second turn after a standby's recovery point are told at once that they may not go.
The first version kept those in line. `FenceTest` showed that they then used up turns after the undo, until the last call timed out.

**Test.** Two cases of `ServiceLimitsTest`, which failed without the fix. No test had a limit or a rate together with read-only mode for longer than a report lasts.

**Cost.** None while the cluster takes writes.
