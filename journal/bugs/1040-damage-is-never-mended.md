# Damage in the archive was never found or mended

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** Only `--verify` found a damaged object. No cut could be restored until the next image, a standby stopped for good, and a damaged cut hid others.

**Cause.** The cluster never read what it had written, and each reader gave up at the first damage.

**Fix.** `ArchiveScrubber` rereads what the latest cut needs, and has the shards that need a damaged object write new images. A standby goes on from those. Searches skip a damaged cut. If it is the last, a new cutter begins with new images, and a promotion takes the one before, and pauses.

**Test.** `DamagedArchiveTest`.

**Why the simulation missed it.** Its store loses and delays requests, but damages nothing.

**Cost.** The cluster reads about twice what it writes, and one piece of an image with each cut. A round takes as long as half the age of the oldest image, or as many cuts as the images have pieces. The cuts that need the object stay lost.
