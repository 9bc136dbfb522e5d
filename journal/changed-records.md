# Changing a channel's record

## The problem

[A record that gained a `long`](bugs/new-field-hides-tuples.md) made a workflow commit that a stored account did not exist. A changed type, a lost enum constant, a renamed variant, a stricter constructor and a second program with its own record all do the same.

A stored tuple can vanish in two ways:

1. The worker fetches it, cannot decode it, and passes over it.
2. The match has a condition on a field whose name or type has changed. The shard then never sends the tuple, so the worker cannot know of it.

## Options

| Option | Covers | Verdict |
| --- | --- | --- |
| Compare the records at the deploy | Both ways, if the deploy sees both records | **Chosen.** It cannot see constructors, clients, computed names or programs that are gone. |
| Pause a workflow whose match would leave out an unreadable tuple | The first way, whoever wrote the tuple | **Chosen too.** |
| Pause on every unreadable tuple that a match meets | The same | One bad tuple would stop each consumer of a queue, although a take that finds another tuple is right. |
| Scan the stored tuples at the deploy | Both | A channel's keys are spread over all shards, the scan has no bound, and old workflows write more afterwards. |
| Open every tuple of the channel after each miss, as a count does | Changed types in the second way, but not renamed strings | It adds pages to each miss of a purchase, and the first miss on a large channel opens all of it. |
| Keep every record that was ever deployed in the control group | Also programs that are gone | Not built. The view goes to every node, and would need a bound and a way to forget. It is the next step if the gap matters. |

My first guess was that either of the first two would do alone. The pause misses the second way, and the deploy's check misses a constructor.

## Details that took thought

- **The check is transitive.** The new record must accept all that the old one *accepts*, and not only what it writes. Otherwise `@Omittable` could be added in one deploy and removed in the next.
- **Only changes are refused.** A program whose record has more fields than another program's would otherwise be refused at each deploy. What its own earlier version could not read either is passed over.
- **A renamed `String` decodes well,** as null, and so never shows at run time. A field that goes while another comes is therefore refused, unless it is `@Retired`.
- **An alias is not enough for a renaming.** The new program then stores the new name, and the conditions of workflows that still run on the old one miss it.
- **A deploy whose predecessors do not load within five seconds used to go on without them.** It now ends as unknown, and must be repeated.
- **The pause needs no new record.** A finding already names each malformed tuple that it depends on, in its floors, so that the claim fails if the tuple is replaced. The check reads those, and comes before the finding is journaled. So a resume looks again, and a migration has nothing to undo. A match without such floors pays for one empty loop.
- **Findings that are already journaled are not judged again.** A workflow that passed over a tuple before the upgrade goes on as it did.

## The price

A program that relied on `count` or `tryTake` to skip bad tuples now pauses, until its record says `@SkipsMalformed`. That annotation does not turn off the deploy's check, or one new `long` would hide everything again.
The page that a match reads may be slightly old, so a workflow can be paused for a tuple that has just been removed. A resume ends that.
