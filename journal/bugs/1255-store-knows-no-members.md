# 1255. A token store does not notice old disks of a group that has moved on

**It is open.** A model that tried to refute [T1](../limits/T01-older-groups.md) found it, on paper.

**How it shows.** Two of three members are replaced. The new ones are cut off, and the three old ones return on disks from before. They are unanimous, and serve without the later commits.

**Cause.** The nodes alone cannot tell that from a power cut of all. A store could, but is told of no change of members.

**A fix that is known.** Record each change in the store before it begins, and have a vote of unproven disks read that. It was not built or modelled. Every rebuild, and every start after a power cut of all, would need the store.

**Test.** `AssumptionsTest.norDoesItWithATokenStore` is expected to fail. The simulation starts no node again that has left.
