# What a migration compares

A model that wrote none of the code found seven ways in which a migration moved a workflow wrongly, none with a fault. They have one cause. The check trusted a replay that did not diverge, but a journal's digests were made to catch a program that differs from itself. They leave out whatever one program cannot change.

**The rule: all that the workflow has been given must be what the new program could have been given, and all that it has sent must be what the new program sends.** So we listed what each input and output rests on, and who checks that.

| What | Rests on | Checked by |
| --- | --- | --- |
| A finding | Each want as written | The digest |
| | How the wants are joined, and the private tuples | `Alternatives` ([910](bugs/910-migration-mixes-join-and-choice.md)) |
| | The records, for the tuples that it names | `RecordedFinding` |
| | The records, for those that it does not | `Premises`, which cuts the journal |
| | The typed patterns and the staged tuples | The claims, or `Premises` where there are none ([912](bugs/912-migration-keeps-a-false-timeout.md), [917](bugs/917-migrated-report-misses-tuples.md)) |
| | The code of the records, where it is made again | `Premises` ([991](bugs/991-migration-into-a-conflict.md)) |
| A peek | The typed pattern, and the code of its record | `PeekPremises` ([4027](bugs/4027-migration-keeps-unfit-inputs.md)) |
| A staged take or put | The fields of its record | `FieldsAtRisk` ([4026](bugs/4026-going-back-aborts-as-unknown-field.md)) |
| A patch | Where each branch of the old program stands | `PassedPlaces` ([4020](bugs/4020-patch-false-at-unreached-place.md)) |
| A reply | The timeout of its wait | `SlowReplies` ([4024](bugs/4024-shorter-timeout-is-not-checked.md)) |
| | The calls before it | `AskedQuestions`, or `ReplyCheck` if it comes later ([993](bugs/993-migration-moves-a-reply.md)) |
| An answer | Its record | The replay, or `UnreadAnswers` beyond it ([916](bugs/916-migration-skips-a-cut-off-answer.md)) |
| | The same, if it comes meanwhile | The compare-and-set ([911](bugs/911-post-races-a-migration.md)) |
| | The terms under which it was recorded | `AnswerTerms` ([990](bugs/990-migration-invents-an-answer.md)) |
| A deed | Its operation and request | Its key |
| | Its timeout, retries and notice | `termsOf` |
| | Its business key | `BusinessKeys` ([915](bugs/915-migration-changes-a-business-key.md), [928](bugs/928-retry-changes-the-key.md), [1150](bugs/1150-question-becomes-a-keyed-deed.md)) |

The first version of this table lacked three rows, and another model found each. We had listed what the journal holds. The rows that were missing are what decides an input and leaves no event: a call's terms, a call that is still open, and a constructor. A second rule came with them: **what the old program cannot tell is not taken to be the same** ([1330](bugs/1330-migration-trusts-what-it-cannot-compare.md)).

## What lost

**Wider digests.** They would help only journals written from now on, and would refuse each fix that stages another tuple, which is what fixes are for. The old program is replayed anyway, and can tell all that its journal leaves out.

**Cutting the journal at the first changed premise, always.** It is simpler. But where the claims show that the finding still holds, it would turn a harmless fix into a rewind, and behind a deed into a refusal.

## What is left

Labels and progress are not compared, though a rewind counts them among what a reply may answer. The manual says that a fix may change them freely, and comparing them would refuse a new label to every workflow that has had a message. So a yes to a price that was shown only as progress survives a fix of that price.

A retry policy may change after a failure, since that failure really came, and `retry` is there for it.

## Why the simulation missed them

Each takes a fix of one particular kind, and the simulation's programs have a few fixed versions. `Versions`, in the test kit's tests, compiles both versions from one text, so that a new kind of fix takes a line to try. The simulation itself has not been taught these.
