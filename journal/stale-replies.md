# Spans of stale replies

The guard that this describes has since been replaced by [the seal](the-seal.md).

This refines the second half of line 4 of [replay, retry or pause](replay-retry-or-pause.md): which replies a retry may get.

## The problem

Three wrong answers were known, and `ReplyGuard` had grown to 517 lines of cases. Each reading of it had found more, so the aim was one rule for the whole class.

**Seed -730000367** was the one without a known cause. The failover and the polling in its trace were both beside the point. A look and the fare had turned false together. The look was retried first, which cut the taken yes out of the journal.
The fare's review then saw no reply, and retried from the start. The guard kept the *first* retry's date for "nothing that was put before this is a reply", and the yes was older than that.

So the guard had one pair of positions, which each retry either kept or replaced, and one date for each match. Asking what else those lose gave eight more wrong answers. Each bought at 90,000 on a yes to 900, with no fault:

| The wrong answer | What was lost |
| --- | --- |
| A second retry that goes *less* far back | It replaced the pair, and with it the doubt about a yes that no wait had taken yet. |
| An old vote and a new one, counted or taken together | A match was dated by its newest tuple. |
| A message or a posted answer without a date, or a count without one | An unknown date passed, once the run had caught up. |
| A yes that `--waive` had let through, at the next change (two ways) | The repeated question was dated anew, so the yes was older than it, and passed for data. |
| A record that the approver had rewritten, if the price changed before the next poll | Both matches were false, and the new version of a false match was always data. |
| A yes that the first run had not waited for, on a path that the new price takes | A run that had ended without listening had "asked nobody", so its retry kept no dates at all. |
| A rewritten record that one retry had peeked at, in the next | The peek was data then, so its date was not kept. |

`StaleRepliesTest` and `BetweenReviewAndRetryTest` have them. The waiver's hole showed only because a take that prefers its earlier tuple now has a date. An existing test had passed because it had none.

## The rule

Each retry leaves a **span** of the serial order. It begins before the first thing that the retry unsays. It ends at the review, or at the highest position that a shard had applied when the retry, still behind, found something else than the run before it.
**A reply that may have come within any span never counts.** `RetrySpans` is that rule, for tuples, messages and posted answers alike. Only a waiver drops a span, and beyond eight, two become one.

- Every tuple of a match has its own `Dates`, and an unknown date overlaps every span.
- The end of a span is the shard's position, and no longer the date of a put. That covers a removal between the review and the retry.
- After a waiver, all that the run says keeps the date of the first thing that was unsaid.

A new price always lies in the span, so something must still say what is data. `RetryData` does, and it is shorter than before: what the retry reads before it speaks, and those same copies when it finds them again.
A false match *after* a call used to be data too. That exemption, and the two lists that served it, are gone. Such a match is now retried before the earlier ones, so that its tuple is dated as in a first run that had been slow.
The earlier match is then judged by a replay, and goes on if it makes no difference. A review also passes on how far replies had followed, since its retry may cut them off. That cured the needless pause of seed 730000169.

### Requests and replies on one channel

A retry that begins before the wait cannot know what the run would have waited for, and the journal had called that a twin of the work queue which no rule can tell apart. It can be told apart *afterwards*.
The run notes each take of a tuple from a span. It is paused when, after it has spoken, it looks for a tuple that one of those fits. The work queue never looks again.
A run that takes the reply as its request and never looks for a reply is not paused. It has done what any workflow would that was started at that moment.

## What it costs

- A program that reads a fee, makes a call, and then finds that a pinned price has changed is paused if the fee has changed too and matters. `--accept` ends that. Its twin pins an approver's record. This was the only one of about 2,400 tests of rewinds that had to change.
- A count of over 256 different tuples on an undeclared channel pauses a workflow that has been retried after a call.
- A retry that is behind, or has a span, gets no guessed page and no offer of a staged tuple.
- **The aim of less code is missed.** `ReplyGuard` went from 517 lines to 461, but with `RetrySpans`, `RetryData` and `Dates` the whole is about 330 lines longer. `Misses` and `AwaitedTuples` could go only if a retry were allowed to commit a reply that the run before it was *known* to wait for.

## The hunt

The simulation's dialogues had found only one of these, since they have one fare, no votes, no rewritten records and no waivers. `RandomRetriesTest` has those, in random scripts whose inputs carry their own times.
Its oracle is one line: nothing that came after a call may be older than a tuple from before that call. The code before this change fails 5 of 300 of its seeds.
Of 2,900 seeds on the new code, two failed, and both times the oracle was wrong: it blamed an input that a waived retry had itself found. After a waiver it now judges only the record that is read first.

Two needless pauses showed in about 60,000 simulated dialogues. In one, a wait had missed a commit, and undoing its timeout put a message for another branch in doubt. That is fixed.
The other stays: a workflow that has slept and then asked is retried for a harmless change if that is noticed only after the question, and a yes that has come by then pauses it. Without that retry its sleep would be early.

Ordinary seeds of the simulation have two dialogues on average. Those from 500,000,000,000 on have 60, and still cost under 4 CPU-seconds each. Their first 560 also found two faults of resized reservations.
