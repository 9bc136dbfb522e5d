# An expiry that deletes only what has expired, and reaches every key

Three faults were found by reading the manual's own caveats. Each is now a rule.

## A time in seconds was read as 1970, and its tuple deleted at once

| Option | Why not, or why |
| --- | --- |
| Guess the unit from the size | It works for real times, but a field that holds a duration, such as 3600, is then deleted at once too. |
| Demand `--unit` for every number | Breaks each expiry in milliseconds that follows the manual. |
| Refuse only 10^8 to 10^11 | Keeps `until: 0` working, and still deletes the duration. |
| **Without a unit, take only numbers from 10^11 on, and report the others** | Chosen. 10^11 is 1973 in milliseconds and 5138 in seconds. It breaks `until: 0`, which now needs `--unit`. |

Local dates and times never expired, and nothing said so. They get the same treatment: they expire with `--zone`, and are reported without it.
That costs a pass five queries where it had two. A pass ends at its first tuple in doubt, so a channel full of them is not read in vain.

## One fast clock expired tuples early

The node that leads the triggers' shard went by its own clock. Shard time cannot help, since it is no wall time.

- Adding the wall time to the counter's offers needs no new packet, but offers pass through proxies, and every commit would carry the field.
- **Chosen:** while there are triggers, their lane asks the control group's voters once a second, and goes by the time that a majority has reached (`AgreedClock`). Schedules gain from it too.

With one voter of three down and another slow, triggers are late by that much. That is the safe side. `ExpiryTest.oneFastClockExpiresNothingEarly` sets each node an hour ahead in turn.

## The last keys were never reached

There were two causes, and the manual knew one. A scan read one snapshot, which ends after 30 s, and then began again. And each round began at the first key and stopped after 256 tuples,
so first keys that kept expiring starved the others even without that. Now a pass keeps its cursor between rounds, and each page is read in a new snapshot. Nothing needs one snapshot:
the transaction takes exactly the rows that were read. Consumers read the same way.

A wrong guess: the first test let one read through every 8 s. It failed on the new code too, since no page ever finished within a request's 10 s. That is a broken network and not a large channel.
The test now slows each slice of 12,000 keys by 2 s.

## Review

A tester took out the unit's border, the agreed clock, the kept cursor and the new snapshot, and a test failed for each. A pass survived a resharding from 3 to 8 shards and the loss of each node, which is now a case of `ExpiryTest`.
