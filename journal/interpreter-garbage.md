# The interpreter's garbage

## The problem

On real nodes the profile of a purchase is flat, and bound by cache misses, so bytes allocated are what counts. At c80dc072 the interpreter and the program made 317 KB of them.
[The rule of rewinds](rewinds.md) had already removed the notes, which left 77 KB, beside 41 KB for JSON and binding. The aim was 25 KB and 40 µs.

`experiments/cost/Alone.java` runs programs on `Execution` alone, with canned answers. It prints a hash of all events and intents, which stayed the same through every change below: keys and journals keep their bytes.

```sh
java -cp 'cli/target/lib/*:target/cost/async-profiler-4.6.jar' journal/experiments/cost/Alone.java \
  examples/tidewell/target/tidewell.jar examples/classics/target/classics.jar '.*'
```

## What each change gained

In KB for a purchase from ten suppliers, by the allocation profile of the methods that each changed. Its samples are good to about 0.5 KB.

| Change | KB |
| --- | --- |
| Keys are hashed in a thread's buffer, with no signature string, and the bytes of names are cached | 13 |
| A deed's label is made only when a rewind needs it. The home derives its own | 8 |
| A call's facts are built once, when it leaves, and its intent once. They were built three times and twice | 6 |
| Events are written straight into the journal's bytes | 3 |
| One builder for a row of calls, and one retry policy | 3 |
| A fork's name is made only if some key has been renamed | 1 |
| A copy makes no shape for each object that it shares | 1 |
| Children are a linked list, a signal's listeners are one object, and empty deltas have no maps | 2 |

**The interpreter, its continuations and the program now take 39 KB. The aim of 25 is missed.** What is left is some 150 kinds of object, and the largest is 1.8 KB of branches.
I put the floor of this design at about 14 KB: branches, frames, keys, intents, facts, findings and the journal. The rest is builders, iterators and maps, a few hundred bytes each.
Removing them one by one would cost more in clarity than it gains.

No single change's time could be shown, since the machine was shared and equal runs differed by up to a factor of two. With JSON, the best of all runs went from 70 µs to 56, and to 39 once binding read from tokens too.

`PurchaseCostTest` now bounds the bytes. It counts cold code, from which no compiler has removed anything, so it does not depend on timing.

## Other programs

KB for one run, with JSON and 2.5 KB of the harness.

| | Before | These changes | And binding from tokens |
| --- | --- | --- | --- |
| 3 suppliers | 70 | 55 | 38 |
| 10 suppliers | 120 | 84 | 55 |
| 18 suppliers | 178 | 119 | 75 |
| 2,000 suppliers | 28,700 | 22,800 | 19,200 |
| 8 lines | 210 | 159 | 98 |
| Loaded again at each of its two waits | 290 | 199 | 134 |
| A negotiation of 40,000 rounds | 168,000 | 124,000 | 84,000 |
| 10,000 rounds, resumed from ten checkpoints | 60,000 | 44,000 | 30,000 |
| 15 philosophers | 18,200 | 10,400 | 8,000 |
| A pipeline of 1,800 words | 16,800 | 12,000 | 9,600 |

The one builder for calls is in the last column. These programs showed three things that the purchase had not.

- A join looked at all its branches each time that one ended. It now counts how many must end first.
- A parked match was tried again each time that *another* listener woke, and parsed tuples that its index had already chosen. It is now tried only after one of its own signals, which keeps the order of old journals.
- A loop checked, built and hashed the same channel's id and pattern in each turn. Eight slots now remember them.

## Wrong guesses

- **That the joins made 2,000 suppliers slow.** Its time hardly moved. 70% of it is checkpoints, and that is now the worst gap: about 15 µs for a supplier, where a small purchase takes 3.
- **That a switch on types and identity hashes made those checkpoints slow.** The profile said so, but the switch was only the first touch of each object. [Without both](experiments/cost/primitives-without-identity.patch) the share was still 69%.
  Spacing checkpoints by their size would help. It would also lengthen replays, and was not tried.
- **A cheaper hash for a call's identity.** It is half of the 5 µs of SHA-256. But format 8's notes hold that very hash for calls that were cut off, so it would take two code paths.
