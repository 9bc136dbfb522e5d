# On a busy counter, a revocation returned before every lane had to see it

**Found by.** The simulation's `WALLS`, in seed -9001003. It was never released, and has not been shown on real nodes.

**How it showed.** A node that had missed a view began a read under a grant whose revocation had returned.

**Cause.** A deploy or a change of a grant raises the counter to a new epoch, and that tells each lane to fetch the view. While the counter is busy, a request goes through a proxy, and that request left out how far to raise it. So the old epoch went on.

**Fix.** It carries that, as a direct request does. The proxy already obeyed it.

**Test.** `PositionsTest.aProxyIsToldHowFarToRaiseTheCounter`.

**Cost.** About a dozen bytes in each request to a proxy.
