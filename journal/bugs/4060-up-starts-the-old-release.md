# `fermata up` starts a local cluster of 0.6 with the old release

**Found by.** `OldReleasesIT`, as soon as it had the fixture of 0.6.

**How it showed.** The new release's `up` ran the command in `cluster.json`, which names the old release's JARs. Where those still exist, the cluster would have come up on the old release without a word.

**Cause.** The commands were made anew only for a release that cannot share a cluster with this one. Until now that was every earlier release.

**Fix.** They are made anew for every earlier format. Running nodes are refused only if they cannot share a cluster with this release.

**Test.** `OldReleasesIT.itsFoldersOpenInPlace`.
