# Deeds that were made twice, or misreported

The commit was right in all of these. What was wrong was what Fermata assumed of the services, the proxies and the operator.
Each row was shown on three real nodes at c80dc072, with a mock that follows the Idempotency-Key draft, nginx or Traefik.

| What happened | Before | After |
| --- | --- | --- |
| SIGTERM for the sender of a 10 s charge, or a 504 from nginx | The bank charged, and the workflow aborted as `REFUSED 409` | Six 409s, and then the answer |
| The same with the manual's recipe and a 25 s charge | Its 8 attempts were gone in 13 s | Nine 409s, and then the answer |
| An after-commit call outlasts its attempt | `failed` | Delivered |
| The notice of a cancellation | 422, or dropped and counted as delivered | The handler runs |
| A once call without a body, through Traefik | Arrived twice | Once |
| A restore, and then the same go-ahead | Paid twice | Paid once; the workflow is paused |
| A misspelt reply, and then the right one | 200 and 200, and the workflow failed | 400 and 200, and it commits |

Each row has one fix, and no fix helps another row.

## One fact: the outcome is unknown

`Delivery` keeps one bit, that the service may have acted on an attempt that failed. The rule for 409, `mayHaveActed()` and the key's
lifetime all read it. The home decides, since only it sees all attempts: a sender reports every 409 to a keyed call as a failed attempt.

| Which statuses set it | |
| --- | --- |
| 502 and 504 alone | Lost. Stripe says that a 500 may have had its effect, and Envoy reports a reset upstream as 503. |
| Every 5xx but 501 | **Chosen.** It costs time in one case: a true conflict after a 503 is waited out for ten minutes. |
| One list for 409, and a wider one for `mayHaveActed()` | Two bits for nearly one fact. |

An after-commit call's timeout is that of one attempt, so it gets the ten minutes whatever its timeout is. Otherwise the third row above
would wait 3 s for a charge of 10.

**A wrong first version.** It flagged a refusal whenever the bit was set. The flag is part of the checksum by which a home checks what a
worker has seen, so the replay of an old log would have refused appends that had been accepted. That was found by reading. The new rules now
hold only for attempts that were granted with a wall time, which old commands lack.

**A second.** A key that two workflows share can be in progress at a call's very first attempt, and the call then said `REFUSED 409` and
"has not acted". Starting such calls with the bit set would make every declined card a "maybe". So a 409 alone counts for them.

**A third.** That 409 was then waited out like the call's own, and [a true one never reached the program](bugs/true-conflict-under-a-shared-key.md).

## A key's lifetime

| Clock | |
| --- | --- |
| Shard time | Never early, but it stands still while the cluster is down or is only a backup. Those are just the times when keys expire. |
| The sender's wall clock | **Chosen.** A clock that is a day ahead asks an operator for nothing, which costs time and no right answer. A first sender whose clock is a day ahead lets the key be used too long. |
| The clock that the control group agrees on | Better against one wrong clock. Only the triggers' lane polls it, and every lane would have to. |
| Wall time only across an outage of all replicas | Needs the log to say when shard time has a gap. Not built. |

The simulation moves clocks by up to a year, so its operator resumes `key-expired`, and fails the run if clocks have jumped by less than 23 hours in all.
The lifetime begins with the first attempt that may have arrived. Counting from the very first would stop calls that have only been refused a connection for a day.

## Keys across a consumer's attempts

| Option | |
| --- | --- |
| One secret for all attempts | It would be in the trigger's state, which any reader of tuples can see, and reply tokens follow from it. Random numbers and the keys of questions would repeat too. |
| A second key, derived from a public series in the same way | A rewind can move a call to another key. Two equal deeds could then get one `Idempotency-Key`, and the service would drop the second. |
| Derive from the series, and encrypt with the attempt's secret | **Chosen.** The `Idempotency-Key` is a one-to-one function of the call's final key, and tokens stay secret. It is one block of AES a call, in consumers alone. |

The cost falls on an attempt that undoes its deed and aborts. The service replays the charge to the next attempt, which takes it for paid. New keys would instead
charge twice wherever nothing is undone, and Fermata cannot tell the two apart. The manual says how to ask for a new deed.

A business key is hashed with its operation. Sent as it is, `authorize` and `capture` of one order would collide at a service that keeps one table of keys.

## The pause after a restore

[T8](limits/T08-calls-after-a-restore.md) said that no fix is possible, since a backup cannot show what followed it. That is so, but it can ask.

| Option | |
| --- | --- |
| Pause every workflow at the restore | One write for each, in one command, and those that make no deed wait for nothing. |
| A gate in the interpreter | The worker would have to be told, and calls that wait in the home's queue never pass it. |
| A number at the home, and one in each workflow | **Chosen.** One write marks all. The home pauses in place of applying an append that has a new deed, so that deed's timeout has not begun. |

A deed that the backup has as recorded but unsent is the dangerous one, since the old cluster sent it a moment later. It is withheld in the
queue. One that had been sent is as after a crash. Pausing a keyed one too would let it time out while its key could still fetch the answer.

A consumer cannot tell which tuples the backup had, so it takes all as suspect until it has once had a run for each. That may pause a few runs of new tuples.

An after-commit call goes on under its own key. A run that the backup does not have [has other keys, and pauses before that commit](bugs/restored-trigger-pays-after-commit.md).

**Left open.** An after-commit call that was unsent at the backup begins its lifetime in the new cluster. That was [fixed later](bugs/1020-after-commit-key-is-new-after-restore.md).

## An unreadable reply

| Where it is checked | |
| --- | --- |
| By a replay, as for `fermata answer` | A whole history for each of a purchase's replies, on one thread for each node. |
| At the first node, with the record's name in the token | A migration could not change it. |
| Against an outline of the record | It would miss the checks in a constructor, and be a second decoder. |
| At the home, by the program's own decoder | **Chosen.** The intent names the record. It costs one more decoding for each posted reply and the name in each open call, which I did not measure. |

A constructor that overruns gives no verdict, and the reply is recorded, as for inputs. A call that an earlier release recorded names no record until its workflow
is migrated, so its replies are not checked, and `fermata answer` keeps its replay for those.
