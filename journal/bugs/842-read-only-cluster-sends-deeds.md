# A read-only cluster sent a deed after its last backup

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** A once call waited for a cut. The cluster was made read-only, backed up, and restored as the last state. The new cluster called the payment lost and paid. When the store came back, the old one paid too.

**Cause.** Read-only mode stopped new grants, and knew nothing of calls that were granted and had not left: those that waited for a cut, a rate or a connection.

**Fix.** `DeedGate` decides for every granted call, and tells the senders of a read-only shard to hand theirs back as unsent. A sender acts on no word older than 4 s, and the transport on none older than 1 s. So `read-only` returns once no call has a sender, or those 5 s have passed.

**What else was tried.** Handing calls back also when the lease ran out. They then counted twice more against their rate, and `ArchiveTest` showed them leaving at half of it. Without a lease they now just wait.

**Test.** `FenceTest.aDeedThatWaitsForACutStaysUnsentWhileTheClusterIsReadOnly` and `soDoesOneThatWaitsForItsRate`.

**Why the simulation missed it.** Its read-only period was judged by commits alone.

**Cost.** `read-only` takes up to 5 s longer. A home whose every answer takes over 4 s lets no call leave; that limit used to double without end.
