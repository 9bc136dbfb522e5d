# Judging "replay, retry or pause"

**The problem.** The design of the new rule for rewinds had a spike and a model. Three changes were then decided that neither had:

1. A timer is never early. If only timeouts have come, a replay does not stand at the commit.
2. Nothing is guessed from the workflow's id. Any tuple that is put after the workflow has said something is a reply, unless its channel is stock.
3. An answer to a deed that is posted later is a reply.

They were put into [a model](experiments/rewinds/README.md) before the rule was built, by someone who wrote none of its code.

## What the model found

It generates programs of one to three branches that sleep, call, race a call against a timer, ask and listen. A price changes one to three times.
Each of 20,000 programs runs once with a price that is only read, and once with a price that is committed. In 25,106 of those runs the price changed before the end.

Each row after the third differs from the chosen rule in one choice. The last column counts only the 3,154 runs in which the change makes no difference at all.

| Rule | Stolen reply | Lost race is won | Bought on an earlier yes | Early commit | Early deed | Paused | Paused by a rename |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The design, without the three changes | 157 | 31 | 216 | 603 | 0 | 16,333 | 0 |
| The three changes, read literally | 16 | 14 | 5 | 0 | 118 | 17,927 | 494 |
| **Chosen** | **0** | **0** | **0** | **0** | **0** | 15,443 | 97 |
| Without change 1 | 0 | 0 | 0 | 720 | 0 | 15,258 | 0 |
| Without change 2 | 378 | 306 | 280 | 0 | 0 | 14,622 | 97 |
| Without change 3 | 0 | 0 | 258 | 0 | 0 | 14,958 | 121 |
| A timeout is a reply | 0 | 0 | 0 | 0 | 0 | 17,789 | 401 |
| A sleeper is retried only at its commit | 0 | 0 | 0 | 0 | 118 | 15,469 | 97 |
| A sleeper is retried at once | 0 | 0 | 0 | 0 | 0 | 15,405 | 95 |
| An unread message pauses | 0 | 0 | 0 | 0 | 0 | 15,544 | 97 |
| An unread message counts for nothing | 0 | 0 | 0 | 0 | 0 | 15,646 | 198 |
| A retry gets replies before it has said everything again | 130 | 0 | 0 | 0 | 0 | 15,171 | 46 |
| A retry gets replies that came before it | 0 | 165 | 44 | 0 | 0 | 15,235 | 78 |
| A retry gets an answer at once that had lost to a timer | 0 | 1,095 | 0 | 0 | 0 | 15,433 | 93 |

So many runs pause because nearly every generated program has a conversation, and in seven of the eight families the price matters to it.
The row of the design is this model's reading of it. It has posted answers, which the design's own model lacked, and it does not pause when a timer has beaten a call.

Each of the three changes is needed. Taken literally they were not enough, because change 1 makes retries common in workflows that have already asked somebody:

- **A timeout is no reply.** The design counted the timeout of a listening wait as one. Change 1 would then pause every expiry that follows a rename, and nothing is gained.
- **A retry must catch up before it hears.** A workflow asks one question, times out, asks another, times out, and is retried at its commit. A late yes to the second question now arrives in the first wait.
  So a reply pauses a retry that has not yet said everything again, and not only one that has said something else.
- **A reply that came before the retry pauses it.** A workflow reads a price, mails, and sleeps. The yes is put, the price changes, and the retry takes the yes. No wait had seen it, so nothing else would notice.
- **A deed of a sleeper counts as its commit does.** "Read a heartbeat, sleep, call the failover" has done its harm before it commits.
- **An answer that lost to a timer loses again.**
- **Several false matches are judged one by one,** beginning with those that no reply has followed. Otherwise a rename would make a debit after the approval pause. This was found on paper, since the model has one match.

## What it costs

- A rename still pauses 3 in 100 of these workflows. Each had only timeouts, was retried for them, and then met a late reply. Without change 1 none pauses, and 720 runs commit early.
- A workflow that listens can send a deed on a timer that began before the change. It has the same shape as one that sends reminders.
- After a reply, no timer is restarted.

## Wrong guesses

- I first let any accepted message count as a reply, even an unread one. The model agreed, since it has only one match. Writing the simulation's program showed that a second click on "approve" would then pause a debit after the approval.
  An unread message now only keeps timers from being restarted, and pauses a retry when a wait is about to get it.
- I wanted to pause on any reply after any retry of a workflow that had said something. That pauses "read the price, check the credit, mail the price, wait" when the price changes during the credit check, where nobody has been asked yet.
- The judge first counted up to 4 lost races in each family under the chosen rule. In the three that I traced, the tuple came before the workflow had said anything, so nobody can tell the retry from a slow start.
  The judge no longer counts such a tuple, under any rule.

The model has no swaps, checkpoints, failovers, migrations or waivers. The simulation has those.

## The simulation's oracle

Each generated dialogue ignores, buys, checks, peeks at or pins a fare that changes. Some also take a seat that a rival wants, or debit a balance.
Replies are messages, tuples or posted answers. `DialogueJudge` sees only the script and what the outside world has sent and received, with the times. It demands that:

- no commit rests on a reply to another question, or on one that was acknowledged before the fare changed;
- each committed clock reading lies between the request and the call that tells of its reply, and each `receivedAt` between the sending and its acknowledgement;
- without a reply, no commit comes before the timers since the last change have run;
- only a dialogue to which the fare matters is paused, and only after a reply or a changed deed.

Under the old rule 19 of the first 80 seeds fail: 16 with a false time, and 3 that bought on an earlier reply.

It and the older checkers then found these in the first versions of the new rule.

| What happened | Seeds that showed it |
| --- | --- |
| **A wait that had timed out got the reply to a later question,** since the retry took its channel for data | 3 of 280 |
| A waiver did not end a pause at a reply | 1 of 80 |
| A waiver did not cover the replies to the messages that it dropped | 24 of 80 |
| A hot counter was paused at its second conflict | 1 of 300 |
| A work queue was paused, since the jobs that a retry took counted as replies | 2 of 80 |
| A rename and a new balance together paused a debit | 1 of 60 |
| A rename retried a workflow that had listened, because it was asleep just then | 3 of 300 |
| A rename paused an approved order that had met a missing grant | 5 of 300 |

One demand was wrong. The oracle first wanted the deed after a sleep to wait if the fare had changed during that sleep, and 6 of 300 seeds failed.
But a call is checked only against what the run has newly observed, as it was before. So such a change is not noticed until the commit, and the deed leaves on time by the old fare.
The model assumes that every change is noticed at once, so its column "early deed" holds only for changes that are noticed. A program that must not act on a stale heartbeat has to match again after its sleep.

## Planted bugs

| Line of the rule | Patch | First seed that fails | Check |
| --- | --- | --- | --- |
| 1, the replay | `replay-reads-the-clock-anew` | 1 | `FINISHES` |
| 2, it stands | `replay-ignores-its-commit` | 5 | `REPLIES` |
| | `swap-for-a-newer-tuple` | 3 | `REPLIES` |
| | `replay-never-stands` | 1 | `HONEST_ANSWERS` |
| 3, the retry | `replay-keeps-old-timers` | 78 | `REPLIES` |
| 4, the pause | `posted-answer-is-no-reply` | 24 | `REPLIES` |
| | `reply-goes-to-any-wait` | 77 | `REPLIES` |
| 5, peek and pin | `pin-pauses` | 7 | `REPLIES` |
