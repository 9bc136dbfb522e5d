# 573. A rewind pauses a workflow that polls a mailbox while another branch calls

Open. It gives no wrong answer.

**How it showed.** On [real nodes](../checks/2027-01-08-messages.md), most workflows that polled two mailboxes in two branches were paused as `conflict` by a rewind that changed none of their replies.
One polling branch and a reminder from another are enough. With either left out, the workflow goes on.

**Cause.** The other branch's call is a [follow-up](422-reply-to-a-question-during-a-rewind.md) of the timeout, so a later message is held back. The polling branch has no call of its own that could close it.
So it is closed only once all earlier calls are made again, and one of those is the reply to the held message.

**Not tried.** Close it when the other branch's call is made again after as many timeouts. A run with one more wait would then give the message to the wrong one, and a pause is better than that.

**What to do.** Receive with no timeout, and let a branch sleep, as [the requisition](../../docs/requisition.md) does. A paused one goes on after `resume --waive`.

**Test.** `PollingListenerTest`.
