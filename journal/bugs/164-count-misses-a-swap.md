# 164. A count stands though a tuple was replaced by a malformed one

Found by reading. A count claims how many tuples match, and that the malformed ones among them are still there. If a good tuple leaves and a malformed one
arrives before the commit, both claims hold, and the count is one too high. `KnownCountBugsTest` shows it. [Values](../values.md#counts) has the options.
