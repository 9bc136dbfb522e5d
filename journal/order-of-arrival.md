# The order of arrival

A home knows the order of its answers, messages and timers. Tuples come to other shards, so a worker that came late could not tell which had been first.

Now a stored tuple has the positions of its first and its last put. `StampingLog` fetches a position for each input, unless its workflow waits for no tuple and was never rewound.
It does so before the input is acknowledged, so the order agrees with real time. `Arrivals` gives the lowest position first. A home refuses an append whose worker has passed over an earlier input.

**The rule: an input goes next only once all earlier ones are known, and have had their whole effect.** So a blocked match reads linearizably before it is passed, a hint holds no tuple behind a later input,
a timer is followed by its wait's last read, and no reply follows a timeout before its check.

## What lost

- **Wall clocks.** They disagree.
- **Reading the space at the input's position.** That is exact for equal tuples, and stores nothing. But snapshots last a day, and pauses can be longer. Nor does it order two tuples.
- **A check of the open waits by the home.** It orders only the first tuple.

## Wrong guesses

- A new input woke the blocked matches, but left their cached pages. The simulation found a message that overtook a tuple so.
- Two pages are not read at one time, so a later tuple was seen without the earlier one. The blocked matches now read once more.
- Positions were also used while a rewound run lacked old calls. A message is older than the replaced price, so it came before its question, and paused the run.

## The worker's order was not the log's

Seed 238 gave three inputs to their waits as "message, tuple, tuple", although the first tuple had been acknowledged before the message was sent. The wake with an earlier answer had been delayed by 90 ms, so the worker had the message ahead of it.
`Arrivals` reasons that an input came before a tuple if one that was recorded later did. It took the worker's order for the order of recording, and that old answer then vouched for the message.

The home had refused only a timer that overtook a message. So two messages, or two posted answers, could also change places whenever a wake was lost. Two things changed:

- **The home refuses any append whose worker had the messages, responses and timeouts in another order than the log.** The worker then loads the history. So that this is rare, an answer is not forwarded early while an earlier one is being written without that, as a gathered or large one is. Cancellations and replies to messages are exempt, since the workflow's own appends make them.
- **An input with a position is compared with a tuple by that alone.** A message may be recorded long after it got its position, so the inference was unsound even in the log's order.

The other option was a chain of wakes, in which each names the answer before it and a worker loads at a gap. That needs no flag in the log, but every path that sends or drops a wake must keep the chain, and nothing would check it.

## Limits

- Of three or more equal tuples, all but the last count as first. Commits that shared a combined hold count as the last of them.
- An answer or a timer that gets no position within a second is recorded without one. A message waits.
- A rewound run that lacks an earlier call goes by the old rules until it first has nothing to do: messages, then tuples, then answers. One that owes a deed reads before it takes an answer.

## Finding rare orders

A seed has five dialogues at most, among much other load. A throwaway copy of `Simulation` ran only `dialogues::open` and `work`, with 25 dialogues in every seed and the same faults.
It did about three seeds a second on each core, and 14 of its first 1,500 failed, where about one ordinary seed in 700 had.

## Cost

About eight bytes for each stored tuple. Such an input takes one more round trip, such a message needs the control group, and each makes the blocked matches read again.
With [the order of questions](order-of-questions.md), the purchase allocates 75,688 bytes, where it had 73,056.
