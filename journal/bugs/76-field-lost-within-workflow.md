# 76. A workflow erased a stored field

## How it showed

The outside review found it.

A workflow took `{"id", "email"}` as a record without `email`, put it back, and then took it with a record that has `email`. It read
null, and committed null. So it went if the workflow had put the full tuple itself.

## Cause

Unknown fields were put back only at the commit, and only from the net takes. Until then the workflow's own matches saw the tuple without
them, and the take of a staged tuple left no trace.

## Fix

`CarriedFields` notes every take that leaves fields behind, staged or not. The notes follow joins and cancellations as staged tuples do.
A tuple that is put back on its own channel is staged with its fields at once. Other puts are still completed at the commit, since only then is it
known which take they stand for. If another record matches on their channel before that, the workflow stops as `unknown-field`.

Completing every put at once was rejected. Two tuples that look alike to the program could then swap their fields, where today the workflow stops.

## Test

`TwoRecordsTest`.

## Cost

Each taken tuple that has fields is parsed once more. Checkpoints hold the notes, so only workflows of the third encoding (format 7) make them.
A workflow that was started before the upgrade keeps the old rule until it ends. `KnownOldRuleBugsTest` shows that, and is expected to fail.

## Review

A second reviewer ran 19 further programs, and a consumer. The field was kept, or the workflow stopped, with forks, cancelled branches, private channels,
`takeAll`, and nested and sealed records. These were found:

- A `take` with the wide record, whose condition names the field that a staged tuple still lacks, waited for ever in place of stopping. So it did before the fix.
- A workflow took a bare `{"id"}` from one channel, and put there the same record from a tuple that had `email`. The take and the put cancelled out, and the field was lost. So it was before the fix.
- Once a field is held, each match with a second record parses all the channel's staged tuples. 3,000 puts and reads took 25 s in place of 6.
- Two odd programs that used to commit now stop. One puts a look-alike of a tuple that a cancelled branch held. The other puts a tuple back and also copies its nested record.

The wait without end and the lost field were then repaired: both stop as `unknown-field`, and both are cases of `TwoRecordsTest`. The quadratic cost is left.

Another reviewer ran those programs again, and 13 more. Both repairs held, also when a fork waits. These were found:

- A nested field was still lost, which is now repaired and a case of `TwoRecordsTest`. A workflow takes a bare order from one channel, and puts there an equal one whose address comes from another order that had a `zip`. The take and the put cancel out.
- A workflow that first puts the record with `email` beside a bare look-alike, and then takes one of the two, commits and leaves the bare one. That is right: a take finds staged tuples first.
- A workflow that takes the tuple with `email` for good, and takes and puts back a bare look-alike, now stops. That is the price: it cannot be told which of the two it put.

A third reviewer ran 20,000 random programs that move tuples with narrow, wide and nested records, through forks and cancelled branches, and compared all fields before and after.
Three lost a field. Each took a bare letter, and put an equal one on *another* channel, whose recipient came from a tuple with `email`. The check for that
covered only a put that cancels a take. It now covers every put, and counts what was put back inside other tuples. `TwoRecordsTest` has the case, and the random programs lose nothing.
That check reads the taken tuples once more, in a commit that has undeclared fields.

That reviewer also ran the quadratic look on real nodes: 2,000 puts and reads took 10 s, and 7,000 took 100 s. The workflow moved to a sandbox and kept going, while no other commit waited for over 0.1 s. So it is slow, but no bug.

A fourth reviewer took two look-alikes, and put them into a list, apart, wrapped or unwrapped, in 21 ways. Each kept its fields or stopped as `unknown-field`.

## Since then

Old workflows now get the same rule, and the old editions are gone. [Values](../values.md) says how.
