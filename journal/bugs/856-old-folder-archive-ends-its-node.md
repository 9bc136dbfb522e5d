# A month of cuts in a folder ended the node

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** With 5 million files in `cuts/`, a restarted node ran out of memory. The month was faked.

**Cause.** `FolderStore.list` sorted all names to return one. While the cutter did that, every shard's watch for a fence did it too.

**Fix.** A listing keeps only the names that it will return. The watch needs none. A new cutter starts from the number in its shard's mark, and a status from the cutter's. The retention and the commands still read all names, in bounded memory.

**Test.** `StoresTest.aListingHoldsNoMoreNamesThanItReturns`, `CutChainTest.theSearchFindsTheLatestFromAnyCut`. Neither fills a folder.

**Why the simulation missed it.** Its store is a sorted map that does just what the port says.

**Cost.** A field in the mark.
