# 573. A rewind pauses a workflow that polls a mailbox while another branch calls

**How it showed.** On [real nodes](../checks/2027-01-08-messages.md), most workflows that polled two mailboxes in two branches were paused as `conflict` by a rewind that changed none of their replies.
One polling branch and a reminder from another are enough. With either left out, the workflow goes on.

**Cause.** The other branch's call is a [follow-up](422-reply-to-a-question-during-a-rewind.md) of the timeout, so a later message is held back. The polling branch has no call of its own that could close it.
So it is closed only once all earlier calls are made again, and one of those is the reply to the held message.

**Fix.** Messages no longer use follow-ups. [Their own rule](../late-messages.md) counts the timeouts, and requires just the calls that left before the message. Its model also found [a wrong answer](670-a-message-overtakes-restarted-timers.md).

**Test.** `PollingListenerTest` and `RandomListenersTest`.
