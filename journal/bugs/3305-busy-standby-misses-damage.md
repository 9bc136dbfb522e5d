# A busy standby never read its older objects again

**Found by.** An outside review, on real processes.

**How it showed.** One bit flipped in an old object of the archive's log, under 50 puts a second. The cluster noticed nothing, and after its loss no sound recovery point had the 2,700 later puts.

**Cause.** The scrubber began a new round only if exactly one recovery point had been added since its last step. A standby makes one for each request, so its cursor stayed at the head.
A step also read at most 256 recovery points, which is fewer than a busy standby adds in 5 s. Nothing showed that no round ever ended, and every test of damage ran on a cluster at rest.

**Fix.** `ScrubRound` fixes a round's end when the round begins, so it ends however fast the archive grows. Recovery points and pieces of images each have one. A step goes on in further requests until it has read its share.
Each recovery point carries the time at which the last whole round ended, so a new leader knows it too. `fermata archive` shows it, and `fermata_shard_archive_scrub_age_seconds` gives its age.

**Test.** `DamagedArchiveTest.theCheckGoesRoundUnderLoadAndSaysWhen`, with `--every` at 500 ms and at 5 s. The script that showed it passes.
The test first passed without the fix, since its puts bypassed the standby's gate and so asked for no recovery points.

**Cost.** A busy standby now really reads two old recovery points for each new one, as the manual always said.
