# 164. A count stood though a tuple was replaced by a malformed one

Found by reading. A count claimed how many tuples match, and that the malformed ones among them are still there. If a good tuple left and a malformed one
arrived before the commit, both claims held, and the count was one too high.

It now [claims its tuples by a hash](../counts.md). `MalformedTuplesTest.aCountIsFalseOnceATupleIsReplacedByAMalformedOne` and `CensusTest` fail without that claim.
