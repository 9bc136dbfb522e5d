# 1160: A quick reply without the id can change its question (open)

**Found by.** The author of the fix for [1000](1000-reply-that-looks-like-data.md).

**How it shows.** A service puts its reply before it answers the call, on a channel whose pattern lacks the workflow's id. The take never waits. A rewind changes the question, which gets that reply.

**Cause.** To the interpreter that is "ask for a quote, and take stock", which must go on with no operator.

**What was weighed.** Shards now know when a tuple came, so a tuple that is younger than the question could count as a reply. But so is every balance, counter and restocked item that a busy program takes after a quote. It would pause those at each change of price. The API would have to say which channels hold replies.

**Test.** `OpenRewindBugsTest.aQuickReplyWhosePatternDoesNotNameTheWorkflowKeepsItsQuestion`.
