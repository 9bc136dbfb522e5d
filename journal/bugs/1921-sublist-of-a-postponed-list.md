# 1921: A fork halts on a `subList` of a list whose fill is postponed (open)

**Found by.** A model that wrote none of the code, on a real node.

**How it shows.** A list holds `tree.headSet(key)`, and the key holds the list. A fork that captures the tree and a `subList` of that list halts, with a false reason. Nothing is committed.

**Cause.** By reading: `Postponed` defers the list's fill, so `Builder` takes the view of a list that is still empty.

**A fix.** None has been tried. The view could wait for that fill.

**Test.** None yet.
