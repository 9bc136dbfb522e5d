# 1123: Copies that a rewound run no longer wants stay reserved (open)

**Found by.** A model that read the project's journal and manual.

**How it shows.** A workflow reserves the last seat, and is rewound into a run that wants none. A rival is refused that seat a day later.

**Cause.** A ticket ends only with its time or its workflow.

**A fix.** None has been tried. A run could release the tickets that it has not asked for once it has caught up. It may come to one later, though, and would then have lost its copies.

**Test.** `OpenStallsTest.copiesThatARewoundRunNoLongerWantsAreFree`.
