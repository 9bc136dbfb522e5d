# 28. `where` and `exactly` missed a tuple that the workflow had just read

## How it showed

The outside review found it.

A client wrote `{"at": "2027-03-01T12:00:00Z"}`. A workflow read it, and then counted no tuple with that `OffsetDateTime`, none with
its empty `Optional`, and none that was `exactly` it. A take would have waited for ever.

## Cause

A shard compares JSON, and knew of several spellings for only four types, and only outside lists. A missing field equalled nothing.

## Fix

An equality can carry an outline of the program's type. `Outlines` brings a stored value into one normal form by it: times, periods, zones, floating-point
numbers, sets, other names of fields and constants, and fields that are missing or undeclared, at any depth. Indexes are kept on that form, so such a match is still one look-up.

A shard cannot run a record's constructor, so a value that the constructor changes is compared as it is stored. And `exactly` of a record without components matches only `{}`, since stock and money are counted so.
From format 8, `AlteredValues` writes each tuple that was read once more, and notes the paths at which the result differs from the stored one. A later match on such a path throws at its line.
So the workflow gets an error where it got a count of 0 or waited for ever. Constructors that only check, copy or rescale are not affected.

## What is left

A match still misses such a tuple if the workflow has read none (`KnownValueBugsTest`). The worker has then seen nothing that tells this channel from one whose tuples are all stored as they are read. Three ways were weighed, and none was built:

- The worker could fetch and decode the whole channel in place of the shard, but it would then have to claim all of it. Every record whose constructor may change the field would lose its indexes, and conflict with every writer.
- A deploy could refuse `where` on such a field. That refuses programs which are right, since workflows write all of their tuples.
- Such a tuple could count as malformed. Then a plain `take` would pass over it, which works today.

## Test

`EqualValuesTest` and `AlteredValuesTest`.

## Cost

From format 8, each tuple that is read from a shared channel is decoded and encoded once more. That was not measured. A refused match may be one that would have missed nothing.

Patterns and indexes have a new field, used only by workflows of the third encoding (format 7). Those that were started earlier keep the old rules.
`exactly` of a tuple without numbers was a look-up by bytes. It is now a condition, as it always was with numbers: it asks the shard in place of guessing,
builds one index on a large channel, and counts towards the limit on counts with a condition. The purchase is not affected.

## Review

A second reviewer ran 42 further spellings, each beside 11 hostile tuples. No shard threw, and nothing matched wrongly. Five spellings cannot be read at all, and 32 were found. These faults were found:

- Numbers as the keys of a map (`"1.0"`, `"1e1"`, `"1.50"`), and a date or month whose year is written `+02027`, were read but not matched.
- 3,000 matches of `exactly` that find nothing, on a channel of 30 tuples, aborted as `too-costly`. They committed before the fix.
- So did 40 of them, on a large channel that already had its 24 indexes.

All of these were then repaired, with cases in `EqualValuesTest`. Numeric keys and dates have a normal form, a whole tuple is indexed on small channels too, and a channel keeps eight spare indexes for whole tuples.

Another reviewer ran those cases again, and the repairs held. Of 18 further keys of maps, each beside 10 hostile ones, 16 were found and one cannot be read. A `BigDecimal` key
that is written `"15e-1"` was read but not matched, which is now repaired too. A workflow that was parked under format 6 went on under 7, and committed the right result.

A third reviewer tried ranges, dotted paths, waiting takes and 9 more spellings. These were found and repaired, with `EqualValuesTest.aRangeSeesEachValueAsItIsReadWithOrWithoutAnIndex`:

- A client wrote `0.10000000000000001`, as C does. A workflow read 0.1, and then found that tuple *above* 0.1, and not between 0.1 and 0.1. So it went for floats, and for an enum constant's other names. Such ranges now carry an outline, which shards of format 7 already obey.
- `where("payment.lastFour", …)` matched a `Cash` that had such a field, which it does not declare. The variant is now always tested.
- A range missed a field that was stored under another name or left out, and so did the outer steps of a dotted path. `where("rates.PT1M", 1)` missed the key `PT60S`. An outline can now hold the steps to its value (format 8, for workflows of the fourth encoding). The test is `aPathLeadsToTheValueThatIsReadWithOrWithoutAnIndex`.

A fourth reviewer compared the counts of equalities and ranges with what the workflow had read, on 12, 40 and 600 random tuples. They had other names, missing steps, `-0.0`, numbers that round alike, keys in three spellings, and far or negative times. All agreed.

## Since then

The worker now matches such values itself, and the old editions are gone. [Values](../values.md) says how.
