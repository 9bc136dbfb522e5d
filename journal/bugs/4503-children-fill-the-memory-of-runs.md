# 4503. Children filled the memory of active runs, and a client's put waited

**Found by** `ReproductionsIT`, in `many_successors.py`, the script of [bug 96](96-many-successors-crowd-out-clients.md). The fix of [4302](4302-sandboxes-starve-the-lanes.md) had been tried in runs of 22 s, and this takes 45 s or more.

**How it showed.** A put got no answer in 15 s, while no leader changed. The script did that again in two of four runs on a busy machine.

**Cause.** Hundreds of children had been let in while they were small, and waited for a sandbox. Each then grew. At the failure, one node had charged 184 MB to active runs, whose share is 97 MB.
Clients and children take turns at getting room, but there was none until half of that had ended. Only another namespace was assured of a part.

**Fix.** Within a namespace, clients, children and triggers are each assured of a part, by the rule that namespaces already had.

**Test.** The script, which is unchanged. There is no test in virtual time. With the fix, no put went unanswered in six runs on a busy machine, and five passed.

**Still open.** In the sixth, a put got 429 at once. Two leads had just moved to one node, and its log was full, presumably of the children's large appends. A full log refuses every start, however small.

**Cost.** While the share is spent, a namespace with several of these parties can hold more of it than before. The ceiling is the same.
