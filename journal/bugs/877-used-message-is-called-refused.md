# 877. After a lost 202, `client.send` reports a refusal for an approval that committed

**Who found it.** An outside review.

**Cause.** A workflow that had ended without a reply gave one 410 for three things: the message was recorded, it came too late, or nobody knows any more. Only the prose told them apart. The simulation's own client parsed that prose, and so never saw a problem.

**Fix.** They are three values of `Outcome.Why`, and the problem document has `recorded` or `forgotten`. `send` returns for a recorded message.
Answering 202 to such a repeat would have needed no new field, but a client that obeys "send it again to go on waiting" would then poll for ever.

**The same mistake elsewhere.** After a try that got no answer, a `forgotten`, a 401 or a 403 says nothing of that try. A write now ends in `UnknownOutcomeException` there.
The first fix missed the later polls of `run` and `ask`, which follow a write that has certainly happened. A second reader saw that.

**Test.** `TrueOutcomesTest`. The simulation's correspondents now take a message's fate from the typed answer, so its checker judges that.

**Cost.** None.
