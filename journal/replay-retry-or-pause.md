# Replay, retry or pause

This replaces the rule of [transcript.md](transcript.md) and [order-of-questions.md](order-of-questions.md). The rule for deeds in [rewinds.md](rewinds.md) is unchanged.
The model that tested the rule is in [judging-rewinds.md](judging-rewinds.md), and the manual's page is [docs/rewinds.md](../docs/rewinds.md).
[stale-replies.md](stale-replies.md) has since replaced the guard's dating of replies, and the exemption of false matches after a call. [The seal](the-seal.md) has then replaced the guard.

## The problem

A workflow's matches must still be true when it commits. When one had turned false, the workflow was run again from that match, and a transcript gave it its old replies in their old order.
A trial as a new user showed that ordinary approval code went wrong under that rule, with no fault at all:

- Renaming a cost centre committed a false time of approval, and made an approved order wait through all its reminders again. In the test kit both errors were five days.
- A yes that was given at a price of 900 bought at 90,000, since no call had named the price.

The transcript asked only whether the new run *said* the same. It never asked whether it *committed* the same, and it really ran the workflow again even when nothing differed.

## The options

A model played about 3,150 changed programs in each family. The cells are wrong / paused.

| The change | The transcript | Compare checkpoints, and skip fired timers | Compare commits |
| --- | --- | --- | --- |
| Reaches nothing | 9 / 0 | 0 / 0 | 0 / 17 |
| Reaches only the commit | 9 / 0, and 1,667 commits of a new price on an earlier yes | 34 / 2,861 | 1 / 3,002 |
| Changes questions | 1 / 1,319 | 15 / 1,458 | 0 / 1,735 |
| Changes waits | 1 / 1,834 | 35 / 2,200 | 1 / 2,276 |
| The same, with replies that do not name the workflow | 76 / 1,476 | 30 / 2,043 | 2 / 2,167 |

The second option lost. Checkpoints are never equal byte for byte, a record that is still in use differs after a rename, and skipping timers declared a live node dead.
The third was built, with three changes that the model then confirmed: a timer is never early, nothing is guessed from the workflow's id, and a posted answer to a deed is a reply.

## The rule

1. When a match turns false, the workflow is replayed with today's tuples and with the inputs that it really had.
2. If the replay says the same and commits the same, nothing has happened. If it aborts, the workflow aborts.
3. Otherwise the workflow is retried from the match. So is one to which only timeouts have come.
4. It is paused instead if a reply has come since the match, or if one comes while a retry has not said again what was said.
5. A program that wants to decide for itself peeks before it asks, and matches after the reply.

## How it is built

| Class | Job |
| --- | --- |
| `Review` | Decides. It makes up to three `Replay`s: of the journal as it is, with swapped tuples, and with today's tuples. |
| `Rereading` | Reads the space again for the matches that rest on false claims. |
| `Timeline` | Says which replies and timers have followed a match. |
| `Reviewer` | The worker's side: loads the history, runs the review on the lane or in a sandbox, and carries out the ruling. |
| `Conversation` | Tracks what the outside has heard, and dates each tuple that may be a reply. |
| `ReplyGuard` | The second half of line 4, for every cut of a journal. |
| `OldCalls` | Keeps an answer that lost against a timer behind that timer. |

**A review always starts from the home's history.** The run adds the events that it has not appended yet. That costs one round trip, but a checkpoint, a sandbox and the lane then share one code path.
A match is retried with no review if nothing has been said or heard since, so a hot counter without calls costs what it did.

**Until the end, a replay that says the same only lets the old run go on.** Adopting it at once would forget the values that the replies were given for. The check passes on the replay's claims, and a parked workflow watches those.

**The swap of events is an ordinary append** whose segment starts at the first changed event. The home already cuts the journal and drops later checkpoints in that step.

**One guard covers all cuts,** because each append carries a small `ConversationState` with the length of the journal. A run whose journal is shorter than that has been cut, whoever did it.
If no review allowed the cut, as with a retry by hand, a migration, a released prepare or the retry after a limit, the run must also *read* the same before it gets a reply. So a retry by hand goes on if no data has changed.
A lasting memo would have needed no new field, but it would have rewritten an entry of the call table with every append.

**A tuple is dated when it is matched.** The check before a call or report finds out its position, and a tuple that was put after that position is a reply.
Only a run that has matched on a channel which is not stock pays for that position. The first plan was to use the highest position that the matched shard had applied. On a quiet cluster that makes every tuple of another shard look like a reply.

**An acceptance is for the values that the pause has shown.** Its key is a hash of them, so a price that changes again before the resume pauses the workflow again.

**A replay that is blocked waits.** If a rival has taken counted stock from an approved order, the order is parked until there is stock again. A pause would have needed an operator for an everyday event.

## Wrong guesses

- **Restart every timer that has fired since the match.** That cured the false timeouts, in which an old firing beats a new call at once. But a retry by hand slept again, and a sibling's deadline moved although nothing had reached it.
  A fired timer now runs again only when it is about to beat a call or timer that no earlier run has made.
- **Hold back only the old answer** that had lost against a timer. A later timer then overtook that answer, which made a false timeout in another race. Such timers now wait too.
- **A mark is cleared once the run listens again.** Any idle listener in another branch cleared it, and in 45 test cases a yes then went to an added question. A mark now holds all the waits that were open.
- **Once a replay has said the same, the claims count as checked.** The old run then mailed a price that was known to be stale, and was paused for that at its commit.
- **Judge all false matches together.** A rename and a new balance then paused a debit after the approval. The first false match that no reply has followed is retried first.
- **A waiver drops the messages that have come since the match.** It also dropped the new yes that was sent right after it. It now drops only those that its pause had seen.
- **Waive the replies to those messages at the home.** The old run made them again in its replay, and so owed them again. They are waived in the retry.

## What the simulation found after the merge

- **A second retry lost the doubt of the first (a wrong answer, 1 of about 350 seeds).** A retry clears its mark once it has said everything again, but only the next append recorded what the outside has heard.
  If the run was retried again between the two, the cut seemed to unsay nothing. A reply to the second question then went to the first wait.
  Clearing a mark now records the saying at once, with the date of the run that first made it. `LastMomentTest` has the case.
- **The replays of one review read different times (a needless pause, 1 of 170 seeds).** A replay goes one event beyond a journal that ends in the middle of a slice. If that event read the clock, each replay got the time of its own step.
  A timeout until a fixed time then differed by a few milliseconds, so a rename was retried, and the reply that had come meanwhile paused the workflow. A review now reads the clock once.
  The first suspects were the move to a sandbox just before, and the rule that restarts a sleep at once. The sandbox only made the steps slow enough.
- **A sandbox gave no grounds for a review at a read (a needless pause, 3 of 170 seeds).** Its answer to the worker held only the read and the first claim. If a missing grant stopped that read and the claim was false, the worker saw no conversation, and cut the journal without a review.
  The pause was first put down to a limit, which would have excused it, but no limit had been reached. A sandbox now adds its unsent events when it reads another namespace's channel. Adding them to every read would cost time quadratic in the reads of a slice. `SandboxedWorkflowsTest` has the case.
- **A debit's retry took a harmless change along (a needless pause, 1 of about 1,300 seeds).** With no reply taken, the run was retried from its first false match, and a wait after that match then paused at a message that had come too late for it.
  If the replay says the same and a message is unread, a false match after the last wait is now retried first. `ExpiredOfferTest` has the case.
- **One test had passed only because of the lost doubt.** A run that had ended was retried from a harmless change with no replay, to save time, and its takes then met tuples that an earlier retry had got. That shortcut is now skipped after a retry, if a wait follows the match.

## What a second reading found

A model that had not written the code read it, and named seven wrong answers. `PolledRepliesTest` has the six that are fixed.

| The wrong answer | The cause | The fix |
| --- | --- | --- |
| A polled yes without fields bought at a new price | The retry found it at its first look, which follows no timer | The state remembers, through all cuts, each channel on which a run has found nothing and then slept. Any earlier timer counts too, and not only the last answer. |
| Counted votes bought at a new price | A count picks no tuple, so it was never a reply | It is a reply of unknown date. |
| A peek after a reminder was no reply, and a peek at an old tuple made a timer early | A peek was a reply exactly if it followed a timer | A peek is dated like a match, and passes the guard. A second memo keeps the date for a retry, which does not read again. |
| A message that no wait took made a timer early | Any message put off the restart of timers, even at the end | At the end a message counts only if the run has listened since the match. A retry of such a run would pause at it, so its timeout stands and may be early. |
| A late yes to the first question bought at the second price | A run that had only looked had "asked nobody" | A look after a saying counts as listening. |
| A waiver that was not needed covered a later change | Only a retry spent it | A resumed run that holds one is checked at once, and a check that passes spends it. |

The reader proposed to drop the exemption of exact patterns, except for tuples that the run had seen before. On a shared channel only a tuple without fields has an exact pattern, so `exactly(yes)` was a reply already,
and the exemption is just that of undeclared counted stock. To drop it would have paused those programs.
Binding a waiver to the changed values, like an acceptance, was considered too. A busy balance changes again before any operator can act, so its pause could never have been waived.

## What a third reading found

This one began with the two wrong answers that were still listed, and then asked of each exemption in `ReplyGuard` which reply could pass for it. Each row has a test in `PolledRepliesTest` or `OldRepliesTest`.

| The wrong answer | The cause | The fix |
| --- | --- | --- |
| A rewind that an earlier release had finished kept its yes | See [bug 2000](bugs/2000-finished-rewind-keeps-its-yes.md), which has a neighbour | A pause before the next reply, deed or commit |
| A message that came too late left a timeout early | The retry would have been paused at that message, so there was none | The run is retried, and the message stays too late. See below. |
| A stray message let a deed follow a sleep early | It put off the restart of timers until the end | It puts that off only until a new deed is due |
| A yes without fields that was there by the first look bought at a new price | Such a look was taken for one at stock | The exemption is gone, and counts are dated |
| A yes on the price's own channel bought at a new price | A retry could read anything again on a channel that had held data | After it has spoken, only a false match or a tuple that it has already read is data |
| A yes that came while there was no price bought at the next one, as a tuple, a message or a post | Only a reply from before the review was in doubt, but the retry may wait for days for its tuple | The doubt extends to the position of the tuples that the retry reads while it is behind |
| A loop that looks before it asks bought at a new price | The first look preceded all that was said, so its channel passed for data | What a retry finds in place of nothing is dated like any reply. It passes the guard unasked only if the retry has begun at that look, and the workflow had said nothing before it. |
| A yes to the old question, or to a later one, reached a look that had found nothing (seed 46) | The yes made that look false, and the match at which a retry begins was exempt from all doubt | The same rule. A retry without a review no longer takes such a channel for data. |

Two of those fixes first went too far. A tuple that was taken away and put back counted as new data, which `MigratedAnswersTest` showed. And the peek that follows a failed `tryRead(exactly(…))` counted as a reply, which seed -21959 showed.
A retry may now find a false match's old result, and may read its channel anew until it says more. It may also pin what it has peeked at there: without that, about one seed in 700 paused for no reason.

The same seeds found that a migration to equal code could be refused (22085). The old program's trial had stopped with a call still to be taken over, and the new one's a step later. Only the old program is now asked whether it has sent all its calls.

A lost seat that could be swapped is retried all the same if a later match is false too, and a late reply then pauses it: 2 in 12,500 dialogues that were biased towards that. [A patch](experiments/rewinds/spare-swaps.patch) begins the retry at the later match. It cures both, and has passed the tests of rewinds except `RandomConversationsTest`, for which no time was left.
Another needless pause showed in 1 of 700 such seeds. A seat that a retry had taken again, and that a rival then took, was not swapped. The likely cause is that a take which prefers its earlier tuple reads no page, and so records no position.

### A channel that holds data and replies

Seed 24032 on commit f63732a7b was the only wrong answer in about 8,000 seeds. A first wait found a signal before the workflow had said anything, so a review listed that channel as data.
A second wait timed out and said so, and a signal came for the third. A new cue left out the first wait, so the retry began with the second, which took the signal for data.

The first guess was that the second retry had kept a stale list of data channels. It was wrong: that review listed the channel afresh, and `SharedInboxTest` needs only one retry.
The cause is that a retry could read *anything* on a data channel before it spoke. So the class is wider than timeouts. A workflow that takes a request, asks, and waits on the same inbox took the reply for its next request.

| Option | Verdict |
| --- | --- |
| Drop each channel on which a wait has missed from the list of data | It goes by name, so a new price would pause a workflow that waits for a yes under that name. |
| Count only the waits that have timed out | It cures the seed, and leaves the waits that are open, are cancelled or poll. |
| **Keep the patterns that earlier runs have missed** | Built. A tuple that fits one is never data, and is judged by its date like any reply. |

`Misses` collects the patterns in a review, and `AwaitedTuples` keeps them in the doubt while a run is behind. Each append stores them, so beyond 1 KiB for a channel's name, the name stands for them.
A timeout from before the run spoke counts too, since an earlier review may have listed its channel. At first it always did, and that paused three cases of `TimedOutWaitsTest`, which collect tuples in silence. Now it counts only if its pattern found nothing in that silence.
Two more kinds of miss are left out. A look that the run had also made before it spoke has its own rule, above. A wait for the next version of a tuple that the run has read only follows that data.
A cut without a review collects nothing, so after one, a timed wait of a run that is behind finds no data. That last rule has no test of its own. A match without a timeout still passes there until the run speaks, since it may be the read of a price.

The price is a pause for a worker that takes a job, calls, and waits for a second job on an undeclared channel, if it loses the first job and a new one comes. `asStock()` is the cure, as for the second job itself.
One twin remains that no rule can tell apart. If a run is retried while its question is still out, nothing shows yet what it would have waited for. It is then the same as a worker that has lost its job and takes the next.

### A message that came too late

A run has ended with timeouts alone, a tuple has changed, and a late message lies unread. Its timers must run again. The options were:

| Option | Verdict |
| --- | --- |
| Let the timeout stand | The wrong answer that was listed. |
| Retry, and pause at the message | A rename would pause an order that has merely expired. |
| Retry, and give the wait the message | A yes at 900 buys at 90,000. |
| Drop the message, as a waiver does | Its sender is told that it was read, and a retry that takes another path loses a command. |
| Hold it while the retry waits for a timer that had fired before | Built first. A deadline from the clock gives a timer with another length, and so another key. One of several hundred seeds of 25 dialogues paused for that. |
| **Hold it while the retry reads what its replay had read** | Built. The replay has shown that this path ends without the message. |

The hold ends at any other read, when a newer message would be stuck behind it, or when the run rests with no timer. A wait that then takes the message is paused, as before.
This replaced the rule that retried a later match first in order to spare an unread message.

### Counts, and tuples without fields

A count now has the date of its latest tuple. The first page of its census has those dates anyway, and the shard adds one to the total of an exact pattern. A count of more than a page has no date, and so is a reply.
With that, the exemption of tuples without fields had only one use left: undeclared stock that is put between a call and a take. That run is the same, event for event, as one whose yes came before its first look, so the exemption went, and with it the state that tracked polls and timers.
The doctors' roster needs no declaration any more. The price is that a program with undeclared stock fetches a position for each check before a call. The simulation's coins had to be declared: after a migration has cut the journal at a count, nothing says that its channel was data, and two seeds paused.

### Which pauses no rule can remove

The hot counter, the work queue and counted stock were meant never to pause. They do not if their calls are questions or are answered in the response, and all their matches precede their calls. Each other shape has a twin that must pause, with the same journal:

| Should go on | Must pause |
| --- | --- |
| Takes a counter, makes a deed whose answer is posted, and puts the counter back | Debits a balance, and then gets a posted approval |
| Takes a job, calls, and takes a second job that was put meanwhile | Takes a request from an inbox, mails, and takes the reply from that inbox |
| Takes a counter, calls, and rewrites a second counter | Reads a price, mails, and rewrites the slot into which the approver has put her decision |

Three rules were tried on paper. "It never blocked" fails because a paused or backlogged workflow finds its yes at once. "It puts on the same channel" fails on the third twin.
"The match would have succeeded when the workflow spoke" fails on a record that is polled until it says approved, unless a further replay at an old snapshot shows that the program would have waited. Snapshots last only a day. So `asStock()` stays the way to tell them apart.

### Dialogues that look

The simulated dialogues now also poll, or look once after a sleep, by `peek`, `tryTake`, an exact read and three kinds of count, with and without fields. A late reply makes such a look false, so these scripts may be paused, and are judged on what they commit.
In a copy of the simulation with 25 dialogues in each seed, 9 seeds of about 40 never finished. A peek is put off until the claims have been checked. That check found a harmless change, its review took the run's sandbox, and the reloaded run put the peek off again, for ever.
A run that has just been loaded no longer puts off a peek, since no guess is ever stored unchecked. Of the wrong answers above, the dialogues found only the last. Their fare is replaced in one transaction, has a channel of its own, and is asked about before the first look.

## Two false timeouts that a fourth reading found

This reading looked for siblings of seed 500000020180, in which a cut no longer found a restarted timer. `TimetablesTest` runs random scripts of sleeps, races and readings of the clock through swaps, retries, failovers and migrations.
It found no other clock that is read anew. It found the first of these in its thirteenth script, and the second had been listed as a known issue.

**An answer lost against a sleep of an earlier run.** In the first run a slow call lost against a sleep. The retry asked something else and was answered at once. A second retry then held that answer behind the sleep, since the sleep "had fired before it": all runs share one order of answers, and it does not say which run an answer belongs to.
The simulation had missed it, since it needs two retries around one race, with another winner in the first of them.

| Option | Verdict |
| --- | --- |
| Go by a timer's last firing, and not its first | A late answer that one retry has held back would win in the next. |
| Go by `preceding`, the last answer that the program had got when the call left | In a retry that is an old answer, which may precede the firing. |
| Note when each restart began | A slow call of the first run can be answered after that, and must still lose. |
| **A call or timer that a retry adds records the last firing of any run** | Built, as `CallFacts.prior_firing`. Only later firings count against it. A first run records nothing, so it stores what it did. |

Our first version gave a restarted timer the last firing too. Two timers that had both fired in the first run could then have changed places, so a restart of a timer that has fired inherits that one's mark.
If the sleep's branch has the same past in all runs, the old firing is not held back but delivered. It now gives way to the restart that an earlier run has made, if a call that was added after it is waiting.

**A retry that asked anew did not see the new reply.** Its peeks got the "nothing" that the run before it had seen, so a poll with a bounded number of looks reported a timeout although its reply had come. The simulation's judge had an excuse for exactly that, which is now gone.

| Option | Verdict |
| --- | --- |
| Key a peek by what its branch has said | Any changed label would read the price anew, and change the mail that names it. |
| Read anew only what was empty | It misses a poll of a record that says "pending". |
| Read anew after a new deed | A request that names a changed value has to be a question, since a deed would be owed. So it misses the usual case. |
| **Read anew after any call that is newer than the memo, unless a deed is owed** | Built. Such a run has already said something else, and no deed that it must repeat can quote the old value. The new result has a key of its own, so a run that returns to the old path gets the old one. |

### What a cut peek was allowed to see

A retry may pin a tuple that it has peeked at as data, and the doubt lists those tuples. That list outlived the next cut. So a record that the approver had rewritten at a price of 950 passed for "already seen" in a second retry, and bought at 90,000.
`StaleRepliesTest` had that story for a peek, and passed by accident: a remembered peek was judged with a count of 0 copies, which missed the list. Peeks across keys gave it the true count of 1, and the full run of the tests then failed.
Putting the 0 back would have passed that test, and left the same wrong answer to a second retry that *reads* the record, which is a new case there. A cut now empties the list, and the replay puts back only the peeks that are still in the journal. One from before the checkpoint is forgotten, which can only cause a pause.

## What it costs, and what is left

- A value that changes and reaches the commit after a conversation pauses the workflow. `peek` and `resume --accept` are the cures.
- Undeclared data that is put after a call, and matched after that call, counts as a reply. Two hot counters with a call between them need `asStock()`.
- So does a tuple that a retry finds where the run before it found none, if an earlier match has changed too, and any that is read again after a cut without a review.
- Nothing dates the removal of a tuple. So it is no reply, and one that falls between a review and the retry's own read puts no earlier reply in doubt. Nor is an input dated that comes to a workflow which waits for no tuple, before its first retry has appended.
- A retry gets the old results of its peeks until it has made a new call. So one that asks anew only by `publish` and polls by `peek` still sees the old results, for as many looks as the run before it had made.
- After a reply no timer starts again, and a workflow that listens may send a deed after a timeout that began before the change.
- Only timers hold an old answer back. A late tuple of stock, or an answer that had lost against a call's timeout, can win its race in a retry. If a deed had announced the winner, that is a conflict.
- A loop that asks again between looks which claim something is paused when its yes comes, since that yes follows a look which it makes false. One that peeks is not.
- Each review replays from the checkpoint before the match, and a run that goes on with false claims is reviewed again before it next says something. With more than 1,000 events to replay, it skips one append for each thousand. A load from the home is reviewed anew.
- The aim was less code than the transcript had, and that is missed. In `core` about 2,870 lines of Java went and 3,140 came, which include the review in a sandbox, `--accept`, and the reading of what earlier releases stored. The third reading's fixes added about 200 lines more than they removed.
  The estimate of 1,100 new lines had left out the guard, the dating of tuples and the order of old answers.

## A retry of a wide fork took minutes

The first full run of the tests found `RewoundLimitsTest` still busy after seven minutes, where it had taken 8 s. It retries a fork of 100 branches with 190 sleeps each. Samples of the stack showed three causes, one behind the other:

| Cause | Cure | The class then took |
| --- | --- | --- |
| For each waiting answer, `OldCalls` searched all answers, and for each of those all branches. | Find the first awaited firing once for each step. | Over four minutes |
| A timer's first firing was found by reading the whole call table. | An index from a timer to its restarts. | Over 40 s, when it was stopped |
| Each answer copied the list of all old calls into the stored state. | Copy it once for each append. | 33 s |

That was still four times what it had been. A profile with 2,270 samples then showed no single cause:

| Share | Where | Since then |
| --- | --- | --- |
| 19% | `OldCalls` looked at every branch about five times in each step | 8%. It looks only if the next answer is an old one. |
| 9% | Each append copies the list of old calls, which has 19,000 timers, or 152 KB | The same |
| 6% | The review replays all 19,000 events, where the transcript just cut them off | The same |
| 8% | Checkpoints, which list all calls that are used | The same |

The class took 44 s before and 31 s after, in one run each on four busy cores. The list is the part that a real cluster would notice, since the home stores it with each append of such a retry.
The cure is to know an old timer by its place among the answers at the cut. That place is not stable today, because answers are evicted and reordered.
