# Lanes ended each other's OAuth token

It is fixed within a node, and open between nodes.

**Found by** a model that wrote none of the code, on a real node.

**How it showed.** At a server where a client's new token ends its last, 21 of 60 once calls got 401, and 24 tokens were fetched.

**Cause.** Each lane had a token of its own, and fetched another after each 401.

**Fix.** A node's lanes share one. Calls wait up to 500 ms for a renewal, which would otherwise end the token of the very call that set it off.

**What is left.** Nodes still end each other's, unless each has its own client. Sharing one through the control group's leader was designed but not built.
It would put secrets on the peers' links, make OAuth calls depend on that leader, and break servers that bind a token to an address or a certificate. A call in flight during a renewal can get 401 in any design.

**Tests.** `SingleTokenServerTest`, and for the rest `OpenCallBugsTest.nodesDoNotEndEachOthersAccessToken`. The simulation has no credentials.

**Cost.** A lock for each OAuth call, and that wait twice in a token's life.
