# A committed parent had no status while the cluster was read-only

It was never released.

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** `fermata read-only` came while parents were committing. Their tuples could be read, but their statuses got 503.

**Cause.** [An ack waited for the children's starts](869-child-unknown-after-commit.md), and a read-only cluster starts nothing.

**Fix.** It does not wait while the cluster is read-only or a shard is down. That became safe with the pins: a request about such a child gets 503, and never 404.

**Test.** `EarlyNewsOfAChildTest.aCommitHasAStatusWhileItsChildCannotStart`. The simulation's clients ask again after a 503.

**Cost.** A list lacks the child meanwhile. The children of a commit with over 64 are not pinned, and so are 404 meanwhile.
