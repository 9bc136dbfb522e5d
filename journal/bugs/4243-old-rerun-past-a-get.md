# 4243: A workflow that 0.6 had rerun past a GET is not sealed

**Found by.** A tester who attacked [the seal](../the-seal.md) on real nodes, just after it had landed.

**How it showed.** Release 0.6 reran an order that had sent its price by a GET. After the upgrade, a yes to the first price bought at the second.

**Cause.** That release took a GET for no output, so it had stored no doubt to convert.

**The fix.** A workflow that 0.6 has rewound is sealed if it has a read-only call that its present run has not made, or one that its stored hash of outputs may lack.

**Tests.** `OldRepliesTest.soDoesARewindThatMayHaveCutAnOutputWhichThatFormatDidNotCount`.

**What it costs.** That also seals some workflows whose rewind had followed all their GETs.
