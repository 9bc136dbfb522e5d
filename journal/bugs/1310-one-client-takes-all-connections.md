# 1310. One client can take all of a node's connections, or all its room for open requests

**Who found it.** An outside review, in the manual's own list of what is not defended. It also saw one team's messages get another's reads refused.

**Cause.** Both limits were one number for all. A full server closed a new connection before it could know whose that was.

**Fix.** A full server lets eight more connections in, until each has shown its token. If another client has at least two more, that one's oldest is closed. Otherwise the newcomer gets 429.
Closing an old connection for every new one would be simpler, but a lone client in overload would then cut off its own requests.
Open requests have 6% of the heap, and one more percent for clients that hold little.

**Tests.** `HostileClientTest.oneCallerCannotKeepAllConnectionsFromAnother` and `BodyAggregatorTest.oneClientsOpenRequestsLeaveRoomForAnothers`. The simulation has no HTTP.

**Cost.** A lone client can have a seventh fewer bytes of requests open. A flood of handshakes is still not defended against, since it has no owner yet.
