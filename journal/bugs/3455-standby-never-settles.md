# A following cluster never answers 200 to `/health/settled`

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** The manual's roll of a standby waited for ever after the first node.

**Cause.** The probe began with all the reasons why a node is not ready, and a restore is one.

**Fix.** It leaves that reason out.

**Tests.** `ArchiveUpkeepTest.aClusterThatFollowsSettlesThoughItIsNotReady`.
