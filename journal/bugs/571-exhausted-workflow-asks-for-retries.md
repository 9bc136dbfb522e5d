# 571. A workflow that had had all its messages answered 429 for ever

**How it showed.** After 5,000 messages or 4 MiB, each further one got 429, which tells a client to send it again.

**Cause.** The limits of a workflow's life shared the status of a full mailbox.

**Fix.** It is 429 only while that mailbox has unread messages, and then a final 400. Always answering 400 was simpler, but 64 large unread messages fill a mailbox, and a full mailbox is promised to be 429.
A 409 would tell the client to choose another id, and a 410 that the workflow has ended.

**Test.** `MessageFaultsTest.aWorkflowThatWillNeverHaveRoomDoesNotAskForARetry`.

**Cost.** A client retries in vain until the workflow has read what it has.
