# 670. After a rewind, a message goes to a wait that had given up before it came

**How it showed.** A random test for [573](573-polling-listener-is-paused.md) found it. A workflow labels itself for Dana, times out, labels itself for Eve, and gets her yes. After a rewind it commits that as Dana's.
Even a call between the waits did not help if the first had ended by `sleeper.ended()`, by a `tryMatch` after a sleep, or by the cancelling of a listener.

**Cause.** Only a timed `receive` counted as a timeout, and only if a call followed it.

**Fix.** [A message stays behind the misses that it came after](../late-messages.md).

**Test.** `RandomListenersTest`, and the two tests of approvers in `MessagesTest`.

**Cost.** A rewound loop that polls repeats its polls before it gets the message.
