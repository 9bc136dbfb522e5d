# 973. A node whose disk hung could stay up

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A node had been set aside as slow, and then its disk hung. It was never dropped, and another's power cut 45 s later stopped all commits.

**Cause.** Such a node only went down by failing to save a new view. Usually the view that sets it aside is that one. Here there was none.

**Fix.** A node also sends no heartbeats while a sync of its log has taken over 5 s.

**Test.** `EvictionsTest.oneLosesPowerLongAfterAnothersLogBeganToHangInAQuietCluster`. The simulation ends every hang before it demands progress.

**Cost.** None. A disk to which nothing at all is written still shows no hang.
