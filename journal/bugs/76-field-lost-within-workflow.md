# 76. A workflow erased a stored field

## How it showed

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
A workflow that was started before the upgrade keeps the old rule until it ends.

## Review
