# JSON without a tree

## The problem

JSON and binding allocated 54 KB a purchase in the one-thread harness, and 60 KB on real nodes, where the whole purchase may have 100. The texts are tiny: fourteen answers of about 60 bytes, and one input.
Setting up Jackson's parsers was 15 KB of it, and the trees of `TreeMap`s 17.

## Options

| Option | Why not |
| --- | --- |
| Bind from Jackson's stream | The parsers alone use the whole budget. And fields would be met in the text's order, so constructors would run in another order and another error would come first. A replay can see both. |
| Read straight from the text, with no index | Finding a field means skipping values again at each level: a hundred times the work on the deepest text. |
| **Check once, note an `int` for each token, and bind by looking fields up** | Chosen. The decoder keeps its order and its messages. |

`JsonScanner` is the only reader: those who want a tree get it from the tokens. Jackson still words syntax errors, so they are as they were. The writer reuses a buffer, and spells a record's names once.

## What each change gains

`experiments/json/Costs.java`, on one crowded core: the best of nine rounds, in one run of each build. Times there vary by up to a factor of two, and bytes do not.

| µs, KB | Before | Tokens, and the writer | Then | By |
| --- | --- | --- | --- | --- |
| Read a quote | 2.5, 1.3 | 1.1, 0.5 | 0.7, 0.5 | Keeping the next character in a field |
| Read a quote of 4 KB | 20, 9.4 | 17, 9.1 | 9, 9.1 | Checking UTF-8 only if decoding replaced something |
| Read 5,000 lines | 2,850, 3,310 | 1,670, 1,460 | 1,250, 1,460 | |
| Write 3 lines | 1.3, 0.9 | 0.5, 0.5 | | |
| A start's body, 3 lines | 3.3, 4.3 | 1.4 to 1.9, 1.5 | | |
| A transaction of 5,000 puts | 6,200, 9,380 | 3,860, 8,980 | | |
| A status with a result of 210 KB | 175, 1,080 | | 0.4, 0.9 | Sharing the result's bytes, which went through a string. The HTTP server still copies them once. |
| The client reads a result of 3 lines | 45, 17 | | 4.8, 7.5 | Looking up a record's constructor, annotations and names once |
| The same, 5,000 lines | 16,000 to 27,000, 10,800 | | 2,240, 4,680 | |

In the whole purchase, the first step took JSON from **54 to 20 KB**, without the gateway. Its CPU time there went only from 39 to 37 µs, on different and crowded cores, so that gain is not shown.
The gateway also remembers the last host that it accepted. Matching it had been 6 µs and 0.8 KB in a profile of real nodes, and was not measured again.

**The floor** is about 7 KB: the program's own values, and the 2.6 KB that are written. The rest is the text as a string (3.5), the tokens (2.9), sorting fields to find repeats (2.4), and reflection.

## The comparison with the old code

`experiments/json/Differ.java` gave 200,000 random texts, a third of them damaged, to five entry points of both builds. All 403,522 results that the old code accepted are the same, as values and as bytes.

- 629 answers that it refused are now read. Each has an escaped half of a surrogate pair in the name of a field that the record ignores, which the manual had promised.
- 16,682 refusals have other words. Most are about such names. In those of the rest that were looked at, a text has two faults and the other is named, or a number is out of range in other words.

It found two slips. An answer that is only a flawed string said "must be an object". And a number of over 1,000 digits could get a vague error: it got its own after those counts.

## Quotes of 4 KB

Three real nodes on three cores, at 60 purchases a second, with only the first compiler. Ten quotes are 41 KB. A purchase allocated 950 KB, logged 175 and wrote 355 to disks.

| Copy | KB |
| --- | --- |
| Frames that are read | 202 |
| Messages to followers | 95 |
| The stored value, and its diff | 47 and 44 |
| The log's entry | 44 |
| The one parse, as a string | 47 |
| The HTTP client | 34 |

So JSON is a twentieth of it. By those sizes, an answer goes to each follower twice: in the log, and in a diff. That was not changed.

## What is left

- An input is still scanned three times: to put it in order, to refuse a bad one before it is stored, and to run it, perhaps on another node. Each is about 3 KB.
- Transactions still go through trees, several times.
- Of 100 clients that each read a page of 1 MB two seconds late, some are still cut off at a heap of 1.6 GB. Sparing them for some seconds would let clients that never read keep out all who do.
  Large reads would have to wait for room before they begin.

The last two have [since been done](width.md).

## Wrong guesses

- That the tree was most of the time, as it was most of the bytes. Much of it is going through characters, and reading and constructing records by reflection.
