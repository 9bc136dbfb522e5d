# Seeing conflicts early, and bearing a crowd of them

Under the rule of deeds, a program whose payment names what it has matched works until a rival changes that match, and is then paused.
That needs contention, so no ordinary test shows it. And when it comes, it may come to thousands of workflows at once, through one tuple.

## The test kit's `changingEachMatch`

| Option | Finds | Why not |
| --- | --- | --- |
| Rewind at each match, with the same tuple | Nothing: the same run makes the same deeds | |
| The same, but mark the branch's past as changed | A time or a race after the match | It misses the commonest mistake, a request that names the tuple. |
| Flag each deed that follows a match | Everything | Also Tidewell's purchase, which is sound. |
| Let a rival really commit in the test's cluster | Everything | Stubs would get requests that the test does not expect, timers would start again, and tuples would be left changed. Each test would have to be written for the mode. |
| **Rewind a copy at the end, against a changed space** | Everything that its changes reach | |

None of the first four was built. The copy is the real interpreter, loaded from the workflow's export. The space is summed up from the commits before the
workflow's position, which the kit notes as they are proposed: the change feed keeps a day, and tests skip more. The changes come from the claims, so
the kit needs to know nothing of matches or of record types. A tuple that differs in one field either still fits its pattern and its record, or counts as "gone".

The end is the right moment, since all deeds have been made by then. A question that is asked anew gets its operation's old answer, and then each variant of that.
With the old answer alone, "ask the price of the lot, pay that price" would pass. Calling the stub would be truer, but would run the test's own code behind its back.

`ChangingEachMatchTest` has five mistakes that it finds, and two sound programs. Tidewell and the other examples pass with it, but for `Survey`, whose report had to become a question.
It cannot see a path that no test takes, a match that found nothing on channels where the test puts nothing, or an enum constant that the test never uses.

## A consumer's paused workflows

A consumer's runs are listed in one tuple, which is rewritten in each round, and a paused run kept its place there. So 16 conflicts stopped a consumer for good.

| Option | Why not |
| --- | --- |
| Keep paused runs in the list, beyond the limit | 5,000 make a tuple of about 700 KB, written and kept in the change feed for every batch. |
| Find them by listing paused workflows | A list is no snapshot, and lacks silent shards. A run that is missed gets a twin, which repeats its deeds. |
| Move the tuple to another channel | That falsifies the paused workflow's own take, so it could never be resumed. |
| **One tuple for each, written in the round's transaction** | |

The controller keeps a copy, which is valid while it has the version that the state names. A round that fails to commit leaves the two different, so the copy is read again.
A run stays aside until it ends, also after a resume, so it is never listed again once struck off. If it was cancelled it waits there for a place, and skips the backoff, which would only block that place.
The bound of 10,000 is what one transaction can take when the trigger is deleted.

A controller learnt of a pause only when its long poll ran out, after 30 s. By that, 5,000 would have taken 2.6 hours at the default limit. Its poll now ends at a pause too.
The runs of a cancelled crowd return to half of the places at most. At first they took all, so new tuples waited behind 5,000 retries.
Each round still reads past the tuples of all runs that are aside, so a consumer is slower while thousands are.

The audit's part `conflicts` has both crowds on three real nodes, which shared three cores with their load. One run:

| 5,000 workflows on one price | Took | Purchases beside them, one at a time | The slowest |
| --- | --- | --- | --- |
| Run into their conflicts, all at once, on cold nodes | 7 s | 16 | 3.2 s |
| `resume --all --waive --reason conflict` | 14 s | 83 | 0.3 s |
| Run into conflicts under a consumer with a limit of 250 | 11 s | 73 | 0.3 s |
| `cancel --all --reason conflict` | 8 s | 47 | 0.3 s |

## Resuming and cancelling by reason

`--all --reason` listed workflows and then acted on each id, whatever had become of it meanwhile. `cancel --all --reason conflict` could abort one that a colleague
had just resumed. The reason is now a condition that the home checks in the same log entry.

## A branch that throws

Its exception waited for the join, which can be days away. Reporting every failure would log each quote that Tidewell is happy to miss, and each exception that a parent
catches. So a failure is reported unless a join is waiting for it. A race counts as waiting only for a `CallFailed`, since it drops what it gets. The report travels with the program's log,
so a replay does not repeat it. The exception is described in a replay too, since its `toString` is the program's code.
