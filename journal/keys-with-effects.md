# Keys whose methods have effects

## The problem

A restore or a fork must fill each hash table again, which calls the program's `hashCode` and `equals`. Making a sorted view again calls its comparator.
A save called them too, on the live objects, to learn whether a key had changed in place. A method with an effect then gave another result after a checkpoint or in a fork than in plain Java
([1550](bugs/1550-a-program-notices-a-save.md), [1920](bugs/1920-a-save-still-compares-keys.md)). When a checkpoint is taken is no part of a workflow's history, so a replay could also differ from its first run.

## Options

| Option | Verdict |
| --- | --- |
| Store each key's hash, and rebuild the table without calling anything | The hash of an object without a `hashCode` of its own, and of any record that holds one, is new in each copy. |
| Trap each write while the codec runs | It adds a check to every write of every program, and cannot tell a temporary object from a held one. |
| If a class with its own `hashCode` was copied, save twice and compare | A prototype did this for forks. It missed a record with such a method, a class with only `equals`, and comparators. It also misses an effect that happens once, since the first save has already called the method. |
| **Take objects apart without calling anything. For mutable keys only, make the calls once, and compare the encodings from before and after.** | Chosen, as `KeyCheck`. |

An immutable key can neither change nor reach anything that can, because constants are immutable too. So its table needs no check at all, and the search for changed keys that every save made is gone for those.
Trees keep their layout, so their check of the order is gone for all keys. A tree with a key that has changed in place is now saved, and behaves afterwards as it did.

The comparison comes after the damage: the live objects have been changed. A fork happens at the same step in each replay, so it ends the workflow. A checkpoint does not, so its run takes no further step, and is paused.
A `hashCode` that caches its result passes, since the table has already called it.

## What it costs

One JVM at a time on three cores of a busy machine (load average 24 to 44), Temurin 25. The programs are those of `Measurements`. Each figure is the fastest of many short rounds in 1.2 s, and the range is over three alternating runs of each version.

| | Before, µs | After, µs |
| --- | --- | --- |
| Fork of immutable records | 0.17-0.25 | 0.18-0.26 |
| Save of a list of 39,990 numbers | 3,776-4,262 | 3,825-4,553 |
| Save of a map with 1,000 string keys | 280-385 | 258-270 |
| Fork with it | 172-248 | 142-158 |
| Save of a map with 1,000 record keys | 731-742 | 693-712 |
| Fork with it | 268-284 | 241-245 |
| Save of a map with 1,000 mutable keys | 492-499 | 991-1,549 |
| Fork with it | 547-556 | 1,538-2,420 |

So immutable keys gain 5 to 15%. One table with a mutable key, or one sorted view with bounds, makes the whole save take twice as long, and the whole fork three times. So does a table whose keys need over 100,000 visits to be proven immutable.
A save of 228 bytes and a fork with a small list varied between runs by more than the versions differ (4.5-8.1 against 4.8-9.7, and 2.2-4.7 against 1.4-10.5), probably because 1.2 s did not warm them up. My first attempt used the long rounds of `Measurements`, where two runs of one version differed by up to a half.
