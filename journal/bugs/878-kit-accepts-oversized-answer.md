# The test kit committed on an answer that a cluster cannot take

**Found by** a model that wrote none of the code, which ran one program in the kit and on nodes.

**How it showed.** An answer of 2 MiB committed in the kit, and was `UNREADABLE` on nodes. The kit also took such a post and such an input, and passed cookies on.

**Cause.** Those rules lived in the node's HTTP layer, which the kit does not have.

**Fix.** They are in the core: `Responses` for the transport and the kit's stubs, and the client service for posts and inputs.

**Test.** `LimitsOfNodesTest`. The simulation has no HTTP layer either.

**Cost.** A user's test that relied on the gap now fails, as its program would.
