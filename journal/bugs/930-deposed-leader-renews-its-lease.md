# 930. A deposed leader of the control group runs a replaced program, and obeys a revoked grant

**Who found it.** A model that wrote none of the code, on a secured cluster.

**How it showed.** The leader's machine was suspended, and a deploy and a revocation returned meanwhile. It woke 0.7 s before its network. In 6 of 10 rounds, starts that were then sent to it committed on the old program.
Once a read with the revoked grant got a tuple that was put after the revocation.

**Cause.** A node trusts its view for 2 s from a heartbeat that was answered. The leader answered without asking whether it still led. A replica counts ticks, so it believed so for another 600 ms, and answered its own node.

**Fix.** An answer waits for `log.confirm`. Writing down why that is enough showed two more gaps, which no run has shown. A new leader did not wait for a node that its view had as down, or did not have at all, though the old leader might just have answered it.
Now it waits out one lease for the first kind, and the second gets no lease.

**The same mistake elsewhere.** Permits for a service's rate and limit are leases too, and are now confirmed in the same way.

**Test.** `GrantRacesTest.soDoesASuspendedLeaderOfTheControlGroup`. The older test of a missed revocation took care to pick a node that did not lead. The simulation has no grants, and its checker does not ask which deploy a start ran.

**Cost.** A round trip within the control group for each heartbeat and each request for permits. A deploy or a grant in the first 2.5 s after an election waits for the rest of them, if a node is down.
