# 1123: Copies that a rewound run no longer wants stay reserved (open)

**Found by.** A model that read the project's journal and manual.

**How it shows.** A workflow reserves the last seat, and is rewound into a run that wants none. A rival is refused that seat a day later.

**Cause.** A ticket ends only with its time or its workflow.

**Why it is not fixed.** A run could release the tickets that it has not asked for, once it waits. But `if (dear) sleep(day); reserve(...)` looks the same until that sleep ends, and would lose its copies, against the promise that a rewind keeps them.
Only the rest of the run tells the two apart. The ticket lasts no longer than its program asked for. Nothing was built.

**Test.** `OpenStallsTest.copiesThatARewoundRunNoLongerWantsAreFree`. Its twin, `butThoseThatItWantsLaterAreKept`, has the same journal when the rival asks, and needs the opposite answer.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
