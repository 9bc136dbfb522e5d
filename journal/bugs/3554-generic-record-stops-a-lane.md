# The deploy of an odd generic record stopped a lane

**Found by.** A tester of a cluster that several teams share.

**How it showed.** A deploy with `record Tree<T>(T value, Optional<Tree<Pair<T, T>>> deeper)` never returned. The node accepted no more starts, and `/health/live` said 200.

**Cause.** The type doubles at each level, and so does the time to hash it. The check ran on a lane.

**Fix.** `JsonType` makes no type of over 1,000 parts, so the bound holds for all that walk types, and the deploy is refused with "the types nest without end". The linter runs off the lane. `/health/live` fails once a lane has missed 30 s of the other lanes' ticks, which a pause of the whole process does not cause.

**Not covered.** A deploy still compares its records with those of the deployed programs on its lane.

**Tests.** `BindingTest.aTypeThatDoublesAtEachLevelIsRefused` and `StuckLanesTest`. No test stops a lane of a real node.

**Rerun.** The tester's script passed.

**Cost.** Resolving a generic type counts its parts.
