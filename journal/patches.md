# Patches and ramps

## The problem

A trial deployed six changes over 1,000 parked workflows. Two could not be migrated, even with `--allow-repeats`: a typo mended in a mail that had been sent, and a check added before the approval.
A migration went only to the latest deploy, so those workflows missed every later fix too. There was also no way to try a program on a few workflows.

## `flow.patched`

| Design | Verdict |
| --- | --- |
| An event for each true answer, as in Temporal. A replay that finds none answers false. | Not built. A rewind cuts events off, so a retry would take the new side and owe the old deed. A call could also not be deleted while a journal has its event, which is why Temporal needs a step that deprecates a patch. |
| One answer for each name and workflow | Not built. A loop of reminders that had sent one mail would keep its typo for ever. |
| Ask the old program which names it has, in the migration's replay of it | Not built. That replay may fail or cost too much, and a true answer would then silently turn false. |
| **A memo that counts the passed places, by name and branch** | Built. |

Only a migration can make an answer false, since only then does new code meet an old journal. Its replay counts how often each branch passes each name that the memo lacks. Those first passes are false from then on.
A workflow that is never migrated writes the memo once for each name, so that a later migration knows that name. One that calls no patch pays nothing.

Five cases needed more than that:

- **The places after the last event.** The old program has run on from its last event to the waits that are open. A place there is passed only if the new program comes from it to such a wait ([4020](bugs/4020-patch-false-at-unreached-place.md)). A workflow that has never appended has passed none.
- **An append in the middle of a slice.** A branch that was forked but has not run yet has not put its name into the memo, so a second migration took that name for new (seed 500000010588, 1 of 1,600). The old program's replay now also lists the names that it asks. If that replay fails, the memo alone decides.
- **A failed workflow.** The old side may be the very code that threw. So the places of a step whose exception nobody has handled are true ([4025](bugs/4025-patch-cannot-mend-a-branch.md)).
- **A retry that owes deeds.** The first version counted only what the migration's replay reaches. A retry that sleeps again reaches its later mails only days afterwards, would have mended them, and would have been paused for the old ones.
  The memo now lists the deeds that were owed at the migration. New names are false until those are made again.
- **A rollback.** Code without the patch passes more places. A name that a migration's program does not ask is therefore dropped, or marked dormant if it has been asked, and the next migration counts it again. The passes that were true stay so ([3002](bugs/3002-going-back-turns-a-patch-false.md)).

A branch is known by its path, as it is for the keys of its calls. A retry that moves it to another place gets true there. If that changes a deed, the rule for deeds pauses the workflow, so nothing is sent twice.

## Ramps

The view has at most one `Ramp` for each type: a program and a percentage. A hash of that program and the workflow's id decides, so no node keeps a counter, a repeated start agrees with its first try, and a larger share keeps the ids of a smaller one.
A start of a type without a ramp costs one more lookup in an empty map.

`migrate --to` takes only the default program or the ramp's. Those two are the ones that the view keeps from the [collector of JARs](collecting-jars.md), and against whose records each deploy is checked.
Any stored JAR could have been allowed, but it might be removed in the middle of a bulk migration. To deploy it again with `--ramp 0` is one command, at the price of replacing a ramp that is under way.

A migration without `--to` leaves a ramp's workflows alone. Otherwise the usual `migrate --all` after a deploy would have moved them back to older code.
A late repeat of a request cannot undo a later one, since a migration records its stamp with the workflow.

## How it is checked

`PatchLoad` takes part in a quarter of the simulation's seeds. It ramps two editions of a program and migrates to them, in the default namespace or another, while a tuple that they have read changes and restarts their timers.
It demands that no letter is sent in two wordings, that no migration is refused, that nothing is paused, and that a place which only new code has reached gets the patch. A restored cluster must still have its ramp.
It once cancelled the workflows of a restored cluster. It now resumes them, and each must commit every letter that it has sent there.

## A ramp's records

A deploy checked only that the new program reads the old tuples. Beside a ramp the default program goes on getting new workflows, and a new enum constant would pause them. So a ramp is now also checked the other way.

Running the same check with the records swapped is too strict. It counts all that the first record accepts, such as an alias or a missing `@Omittable` field, and a program never writes those. `Compatibility.unreadable` counts only what is written.
A warning would have let the ramp pause workflows that are not part of it, so the deploy is refused.
