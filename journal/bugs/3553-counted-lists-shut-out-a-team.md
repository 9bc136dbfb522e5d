# One team's counted lists shut out another's

**Found by.** A tester of a cluster that several teams share.

**How it showed.** While 32 clients of one team each counted a list of their own, every sorted list of another team got 503.

**Cause.** The 16 places for the lists of a label, or of none, were shared by all namespaces, and gathering was charged to none.

**Fix.** Each namespace has its own places, and gathers in its own share of the lane. While other teams' lists fill the half of `watches` that lists may use, a namespace may still have one. A list is also charged for its filter.

**Not covered.** A team that has used up its own places gets 503 after 10 s, and not 429.

**Test.** `SortedInboxTest.oneNamespacesListsTakeNoPlaceFromAnothers`.

**Rerun.** The tester's script passed. The slowest of 46 lists took 2.8 s.

**Cost.** None on the path of a workflow. A write now looks only at its own namespace's lists.
