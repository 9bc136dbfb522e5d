# Values: one edition, and no silent misses

## One edition

Each fix to how values behave had added an encoding or an edition, so that running workflows replayed with their old bugs. There were four of the one and three of the other,
tested in 47 places. Bugs 22 and 76 were open only for that reason, and two fixes for bug 20 had been undone for it.

They are gone: 994 lines deleted and 357 added. A start still records `Encoder.VERSION`, so that an [upgrade](upgrades.md) knows which workflows to convert.

Three later changes can alter the replay of a workflow from the last release: answers that have become readable, the text for a null, and a `put` that now throws.
Each matters only to a workflow that had met that fault and gone on. It is then paused as `diverged`, and loses nothing. Raising the version would have found those in a dry run,
but would have replayed every parked workflow from its start.

## Matching what a constructor makes (bug 28)

A shard compares stored JSON, and a program sees what its constructor makes of that. `AlteredValues` threw once a workflow had *read* a changed tuple. It missed silently
before that, and it broke a program whose constructor only turned a missing list into an empty one.

| Option | Why not |
| --- | --- |
| Refuse `where` on a component that the constructor may change | It refuses programs that are right, and needs an annotation as a way out. |
| Run constructors on shards | Users' code would run inside the replicated state machine. |
| Send shards a pattern with "none of these tuples" | It is exact, and ignores takes of other tuples. But over 512 tuples each such pattern needs a counter, whose definition is stored in the channel's record. |
| Treat the tuples that do not match as malformed | This was the first plan. Those claims include staged changes, so a failed match would rely on a sibling's take of any other tuple, and a cancel would end as `entangled`. And a later take of such a tuple would excuse a spare one after a timeout. |
| **Filter in the worker, and leave the refused tuples out of the pattern until it goes to a shard** | Chosen. |

- `CanonicalConstructor` follows each argument through the bytecode. A component is unchanged if only its own argument, or `requireNonNull` or `copyOf` of it, is stored. A collection must also
  reach no other code, since a decoded set or map can be changed in place. A doubt costs only time.
- A take first asks the index for the value as it is written, and tests what comes. So a hit on tuples that workflows wrote costs what it did. It may then pass over an older tuple in another spelling.
- A miss fetches all that the other conditions match. The finding records that pattern and the refused tuples, so a replay needs no constructor, and old journals keep their meaning.
- `FilteredClaims` restates "at most n others" as "at most n + m in all, and these m are still there". A count claims each tuple that passed as well: with the total alone, one could be swapped for one that does not.
- Such a wait is not a taker for its shard, which would wake only one of many, perhaps the wrong one.

The price was that a miss claimed the whole channel, and conflicted with its writers. That [hit ordinary records](bugs/trimmed-field-claims-the-channel.md), so a shard now narrows the search for those.
A [migration](bugs/migration-keeps-an-absence.md) looks again where a new constructor may decide otherwise.

`exactly` of a record without components still means `{}` alone. Stock and money are counted so, and a client may keep `{"reservedFor": "ann"}` beside them.

The other program that had been refused passed a lookup table to `ArrayList.addAll`, and had an unrelated method of that name. Only a class of the called type now counts as an override.

## Counts

A count opened only the oldest 100 copies, and counted malformed tuples beyond those. It now pages through all that match, and keeps only the malformed. On real nodes a count of 540,000 among 600,000
was right, and the longest gap in other commits was 0.1 s. A shard could check types by an outline, but not what a constructor refuses.

**Left:** the claim is on the total. If one good tuple leaves and one malformed tuple arrives before the commit, the count stands, one too high. To claim each tuple would close that,
but would limit a count to 100,000 tuples, and make it conflict with every rewritten one. It needs a claim on a digest of the matching tuples, which shards do not have.

A tester then [mended two flaws of the paging, and measured its price](bugs/count-of-a-busy-channel.md).

## Answers

A service has acted by the time its answer is read, so a flaw should matter only where the record looks. `Json.parseAnswer` turns broken text, huge numbers and repeated fields into a `Flawed` value,
which the decoder refuses if it gets there. Skipping undeclared fields while parsing was the other way, but a sealed type's variant may be named last. [The reader has since changed](json.md).

Upper-case UUIDs and short offsets are read in answers and inputs. In a tuple they stay malformed, and are reported: to match them, every index on such a field would need a new normal form.

## The smaller ones

| Bug | Fix |
| --- | --- |
| 22, null messages | The JVM's text describes the rewritten bytecode. Programs get one fixed text, through the same path as the message of a failed cast. |
| 20, `==` | With that text fixed, the undone interning of a URI's parts could return. |
| 20, enums | `EnumHashes` sets the hash that `Enum` caches, in each constructor of a program's enums, and for five of the JDK's. It uses `Unsafe`, since `--add-opens` would be needed in every user's tests too. |
| 22, parts of views | The design was to throw. Making the same part of the view's source gives the right text, as a restore does. |
| 21 | A workflow of such a deploy is paused before it runs, and can be migrated. New starts are paused too, and not refused, so that a trigger or a parent loses none. |
| 100 | A take whose outline is refused throws if it finds nothing. |
| Scales in a read | Two prices came back as a third that nobody had put. Separate rows would break "equal tuples are counted" for `1` and `1.0`, so the one row lists its spellings, and the Java client returns those. |
| A constructor that changes its own result | The manual forbade it, and nothing checked. A `put` now reads the tuple back, if its constructor may change anything. |

**Left of 20:** a JDK list or set of objects that have no `hashCode`, or of the JDK's other enums, is not found in a hash table by an equal collection that computes its own hash. The JDK hashes some of its enums before any
program is loaded, so those cannot be changed. Nor can one of the five if a user's test has hashed it first.

**Left of 100:** a transaction runs no constructor and no custom deserializer, so a record that the client built misses a tuple that only those would make equal.

## Wrong guesses

- The spellings first had the fields of a row. `exactly_as_read.py` scans a read for rows, and found each tuple twice. They now have names of their own.
- The first test of counts passed without the fix. Its malformed tuples were put before a large commit was settled, and so became the oldest.

## The last two silent misses

### Hash tables (the rest of bug 20)

A program sees one hash of an array or an enum, and the JDK another. That matters only where objects of two classes are equal: lists, sets, maps and entries.

| Option | Why not |
| --- | --- |
| Give every such object the program's hash, as `EnumHashes` did for enums | Arrays and the JDK's classes have no field for it, and a table of 10,000 objects of one class would be one chain. |
| Tables of our own | `distinct()`, the collectors and every view would need one too, and checkpoints name the classes. |
| Halt | Guava's `ImmutableSet` computes its hash when it is built, so nothing shows at the lookup. |
| **Give the JDK the hash of an equal collection of its own** | Chosen, though it had been undone once. |

It had failed on a collection with a cycle, and on one that cannot be listed. The missing rule was that plain Java finds a collection by the JDK's only if its hash follows the interface's formula.
So `TableHashes` checks that first, and any other collection keeps its own hash. The loader renames the author's method, so the program's numbers do not change. `EnumHashes` and its `Unsafe` are gone.

The price: such a key is gone through twice at each lookup, even if it caches its hash. A huge virtual one, such as the power set of 30 things, now runs into the limit on steps.
A library that fills a `ConcurrentHashMap` with enums is refused again, as it was in the last release.

### The client's take (the rest of bug 100)

| Option | Why not |
| --- | --- |
| Read first, and take the spellings found | Every take pays for a read, and a tuple that arrives between the two is still missed. |
| Try again under another id | The caller's id would say `aborted` for a change that happened. |
| After `no-match`, read the channel as it is now | The tuple may have gone, or a new one come: a silent miss, or a false alarm. |
| **After `no-match`, read at the transaction's position, and throw if equal tuples were there** | Chosen. A read's later pages could already do that, so `at` is a cursor for a first page. |

Without knowing the constructor, every `no-match` would read a whole channel. So the client reads its bytecode, with ASM: a record that only checks and copies costs nothing, and any other is
searched by its unchanged fields. The nodes' own analysis is for Java 25, and in a module that a client must not need.
