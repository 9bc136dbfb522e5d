# 1253. A node that had missed a deploy started children on the old program

**Who found it.** Two models that wrote none of the code, each by reading. It has not been shown on real nodes.

**Cause.** `LatestDeploy` used whatever view its lane had. Clients' starts made sure that it was current.

**Fix.** A commit with children [does so too](970-lease-outlives-a-suspension.md). It needs the control group anyway.

**Test.** `DeployTest.norDoesOneThatHearsNoViewsStartAChildOnIt`. The simulation's checker does not ask which deploy a child ran.

**Cost.** One round trip for such a commit.
