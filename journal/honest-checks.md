# Checks that could not fail, and documents that disagreed

An outside review found 85 bugs behind a green suite. It also listed checks that excused nearly everything, features that met no fault, and thirteen places where two documents disagreed.
Tests that had been changed to pass are in [changed-tests.md](changed-tests.md), and the runs of planted bugs in [planted-bugs.md](planted-bugs.md).

## Excuses that are gone

| Check | It excused | Now | Shown by |
| --- | --- | --- | --- |
| The checker, on the abort `reserved` | Any item that anybody had ever reserved | Others' reservations of that time must exceed what the stock could spare | Two forged histories in `CheckerTest` |
| The audit, on the same | Any take of seats | One show has seats for all, and nobody may be refused there | Two forgeries in each run |
| `NOTHING_LEFT` after a restore | All reservations | As many as were granted or freed during the cut | `restored-cluster-frees-nothing` |
| Splitting by itself | After 30 s an operator did it | Nobody helps | `splitting-stalls-at-four` |
| The archive's seeds | They ran only on request, and nobody looked at what they reached | An eighth of every run, with asserted paths and faults | `restore-forgets-grants`, `promotion-drops-releases` |
| `PlantedBugsTest` | It showed only that patches fit | `PlantedBugsIT` plants a sample in every build | |
| The early 503, and trash that is set aside | Their tests met the race by chance | `CutOffTest` and `DamagedFilesTest` force it | `one-silent-replica-cuts-off`, `trash-is-set-aside` |

We expected the operator's help with splits, and the archive's exemption from the bound on packets, to hide something. Neither did: both were deleted, and no seed failed.

The rule for `reserved` is still generous where stock is scarce. A history does not show when a reservation was granted or freed, so each counts from its submission until three minutes after its outcome.
It is sharp where stock is plentiful, which is four fifths of `chaos`.

The audit's two forgeries were caught, in a run of `3-booked` that **failed**: about 660 bookings never ended. Its program puts a price into a request and then takes messages, so a new price now pauses it, as the manual says, and the audit never waives.
Only one of them was read, but no other reason for a pause showed. The `booked` parts need a new program, or an operator.

## Features that met no fault

`TenantLoad` runs one program in two namespaces, under equal ids, names and business keys. Each order pays under a key that it shares, uses a granted channel, answers a message, votes at its commit, and may be rewound past all that.
One team's grant is revoked and given back during the faults. After a restore or a promotion both teams submit everything again. Half of those clusters have a token store.

It is in the simulation and not in `chaos`, since a promotion and a revocation need hundreds of tries to meet a fault at the right moment. So it has no tokens and no HTTP: the gateway's part of the walls is tested only without faults.

It found no bug in the product. What it taught about checkers:

- **Two of its first planted bugs were missed.** A commit that skipped the wall was stopped anyway, by the check of its claims before its reply. Only a workflow that merely puts has no such check, so half of the orders now do that.
  A node with a stale view could not finish a read, since it also lacked a position. So the read is now judged when the node lets it begin.
- `LabelIndexCheck` had never seen a namespace, and took their lists for stray entries.
- Its first three failures were its own: the service forgot the old cluster's votes only after the restored one had begun to send.

## The documents

Where two disagreed, the code keeps the stronger promise if it can.

| Subject | Outcome |
| --- | --- |
| A 4xx changes nothing, but a refused message is recorded | A workflow must read a message to refuse it. All documents name the exception |
| What `pauseOnFailure` covers | [The code was weaker than all three](bugs/1280-a-worker-aborts-despite-pause-on-failure.md). It now covers all but `reserved` |
| A recorded answer is never fetched again, but cut-off questions are forgotten | The workflow is now paused, and only a waiver asks anew |
| A prepare gets one ending, but none after a restore | The promise stands, and the code breaks it. That is a known issue, with `RestoredPreparesTest` |
| Only progress depends on clocks, but promotions and keys' lifetimes do | A service forgets keys by its own clock, and a cluster that is cut off can be fenced only by time. The assumptions now say so |
| No call fails for lack of memory, but an answer could | Room is reserved before a call is sent |
| A report never rewinds, but an upgrade or a migration can restart it | Its old snapshot may be gone, or its count wrong for the new code. The promise now has that limit |
| What a release stored opens in every later one, but the folders of `d5e6845` do not | Its backups do. No conversion of its folders was tried, so the promise now names that limit |
| Journals are for admins, or for the role `deploy` | `deploy`. That role may answer any call by hand, so the secrets give it nothing, and refusing it would break scripts |
| `now()` and `random` never change, but do after a rewind | An old time would precede the tuple that the new run has matched, and no rule can say which draw is "the same". The Javadoc was wrong |
| Endings and `onEnd` are sent until accepted, but a refusal stopped them | They are sent again |
| 16 KiB for each outline, or for all | [For each](bugs/1281-outlines-share-one-limit.md) |
| 1 to 5 replicas, or 1, 3 or 5 | The code refuses 2 and 4, which survive no more losses than 1 and 3. `openapi.yaml` was wrong |
