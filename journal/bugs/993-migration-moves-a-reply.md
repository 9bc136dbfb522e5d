# After a migration, a yes to 900 paid 5000

Found by a model that wrote none of the code, on real nodes.

## How it showed

The buyer was asked by a question that stayed open, and said yes by a message. A fix changed the price. The workflow was moved, and paid the new one. The same change by a rewind was paused.

## Cause

An open or cancelled call has no event, so the replay did not see it change. And the migration waived the old question, which told the rule of replies to forget it.

## Fix

`AskedQuestions` compares the calls before each reply under both programs. A question that the new code leaves out is cancelled but no longer waived, so a later reply meets the same check as after a rewind. If a reply is already awaited, the migration is refused, and leaves no pause behind.

Refusing every changed question would have been shorter. But it would stop fixes to the quotes of programs that never hear a reply. Refusing only where a reply has come would have missed the yes that is on its way.

## Test

`MigratedRepliesTest`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

A refusal or a pause where a changed question precedes a reply, unless repeats are allowed. A migration's log entry has a new field, so older entries apply as they did.
