# 933. One team's grants give another team's deploy a false 412

**Who found it.** A model that wrote none of the code, on a secured cluster.

**Cause.** The view keeps the stamps of 256 subjects. The oldest becomes a floor, which stands for every subject without one. 86 grants of three rights pushed that floor past a deploy that was under way.

**Fix.** Each namespace has its own 256 and its own floor, and so has the cluster itself. A floor that an earlier release stored is where each begins.
Dropping only stamps that are older than any request would need a clock, and a stamp is a position.

**Test.** `GrantRacesTest.manyGrantsOvertakeOnlyTheRequestsOfTheirOwnNamespace`, which also demands that a dropped stamp still fences. The simulation has no namespaces.

**Cost.** The view grows by up to 256 stamps for each namespace. The floors are part of format 10. A team's own flood can still give that team a 412.
