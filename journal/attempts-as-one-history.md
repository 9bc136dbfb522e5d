# A consumer's attempts are one history of deeds

## The problem

One workflow makes each deed once. A consumer tries a tuple with several, which shared only their keys. So it repeated once deeds
([822](bugs/822-attempt-resends-once-deed.md)), committed on deeds that had been undone ([821](bugs/821-attempt-commits-on-refunded-charge.md)),
and took a charged order for not charged ([830](bugs/830-charged-order-counts-as-not-charged.md)).

## The rule

**A deed leaves only if all that came before it has been asked for again.** The home lists each deed's key when it is first asked for, and strikes it off if it surely did nothing.
The list is in the workflow's status, and the trigger starts the next attempt with it. A new deed, and the commit, come after all that is listed.

A deed that is out of turn is only held. The workflow pauses once it is parked and expects no response, since until then another branch may ask for what is owed.
That cannot deadlock for a program that does the same again: what was asked first did not depend on what was asked later. A held deed's timeout does not run.

## Options

None of these was built.

| Option | Why not |
| --- | --- |
| Give the next attempt a call table with the old deeds, and let `Ledger` judge | One mechanism less. But a once deed would be delivered as lost, and the tuple would become a dead letter though it was paid. |
| Hand on the answers too | It would spare the pause before a once deed. An answer can have 1 MiB, and a trigger's whole state is one tuple. |
| Keep one workflow for all attempts | Its failure would never be an ending, which outcomes, notices and deploys all rest on. |
| Pause after any failure with a deed | Plain keyed retries would need a person. |

## Earlier releases

An old log entry must apply as it did, or a confirmed commit could turn into a pause. So a start says whether its list is binding. For an attempt that is under way
at the upgrade, the home's leader says so in the next append, and the deeds in its call table count as repeated. One under a business key is not recognised there, and leads to a needless pause.
Old lists also have the deeds that were refused.

## The simulation

`SalesLoad` takes part in about one seed of six, including those that restore or promote. Its `Till` counts deeds for each sale and payday, over both clusters.
Its first version also counted attempts that had been refused, and failed a seed in which a delete had rightly forgotten one.

| Planted flaw | First seed | Caught by |
| --- | --- | --- |
| `attempt-resends-once-deed`, `attempt-commits-in-debt`, `delete-forgets-runs`, `change-forgets-deeds`, `own-reason-counts-as-cause` | 5 | `ONE_DEED` |
| `attempt-trusts-a-refusal`, `restore-trusts-triggers` | 46 | `ONE_DEED` |
| `release-wakes-no-take` | 58 | `FINISHES` |

Its seeds keep outcomes, and have few tuples. So only tests in one JVM guard against forgotten endings, starvation and retries that come too soon.

## What is left

- A branch that sleeps before an owed deed, while another is at a later one, causes a needless pause.
- A tuple that is taken away and put back, or moved back from the dead letters, is a new tuple.
- What a service undoes because of an `onEnd` notice is not known.
