# 1491. Large answers to starts cut off clients that read late

**Found by** a model that read this journal for accepted costs: [pages were mended](../width.md#late-readers), and the rest was left.

**How it showed.** A hundred clients repeated a start whose result has 1 MB, and read late. Connections were closed in the middle of their responses.

**Cause.** Only reads, the feed and polls asked for room before they answered.

**Fix.** `Exchange` asks for every route of a namespace. Without room a `GET` gets 429, and any other request 503, since it may have taken effect. The cluster's own routes are exempt, so that no client can keep an operator out.

**Test.** `LateReadersIT.soDoAHundredThatRepeatAStartWithALargeResult`. The simulation has no HTTP.

**Cost.** A client that leaves a response unread for 20 s is still closed once others need its room.
