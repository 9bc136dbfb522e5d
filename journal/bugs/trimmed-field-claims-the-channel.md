# A match on a trimmed field fetches and claims its whole channel

## How it showed

A tester ran ordinary records against the last release and against [matching in the worker](../values.md), in the test kit. The constructor trimmed an id and made it lower case,
or gave it a default, or only passed it through a static method that checks it. All three behaved alike.

| | c80dc072 | Before the fix | After |
| --- | --- | --- | --- |
| A miss or a count by id, among 100,000 tuples | 5 ms | 550 to 1,000 ms | 3 to 6 ms |
| 100 waiters for different ids, 1,000 tuples, 30 puts | 270 to 410 ms | 8,600 to 9,600 ms | 120 to 180 ms |

Each is one run, and leaves out building the index. A miss was also rewound by a put of any other id.
On a real node with 100,000 tuples and one steady writer, "put this id unless it is there" took 10 ms at c80dc072. It now took 8.5 s, or had not ended after 11 s. With the fix it takes 10 ms again.

## Cause

The shard was given no condition at all on a component that a constructor may change.

## Fix

A shard cannot say which tuples match, but for the usual constructors it can say which may. `Tidying` proves from the bytecode that a component is only trimmed, cased or scaled,
or replaced by a constant when it is null or blank. It follows static helpers three deep. `OutlineBuilder.coarse` then describes a form that the constructor cannot alter:
text is folded, the default counts as missing, and a component of which nothing is known is left out. That is an ordinary outline, so indexes and watches need nothing new.
The worker still tests what comes, so a form that is too coarse costs only time.

| Option | Why not |
| --- | --- |
| Have the shard apply the very same steps | It would be exact, but each sequence of steps and each locale needs an index of its own. |
| Fetch the tuples with the value, and those with a null | Clients that leave a default out may have written most of the channel. |
| Fold with all of Unicode | An index stores the form, and a later JDK may give a letter a new case. The fold keeps ASCII, Greek, Cyrillic and scripts without cases. It drops `I`, which Lithuanian splits from its accent. |

## Test

`TidiedValuesTest.aMissClaimsNothingOfOtherValues` fails without it. Its other case compares `count` with `equals` for 17 kinds of component and 22 tuples, four of which kinds must not be narrowed.
`FoldingTest` tries every character.

A later search in the test kit found no miss either. It had 48 awkward texts, missing fields, and 19 kinds of field: chains of cases and locales, nested helpers, loops, defaults of other types, and records in sets and maps.
It compared counts by one and two conditions with `equals`, and demanded that a put wakes a take and rewinds a miss.

## Cost

One more index for such a field. Any other change, such as `replace` or rounding, and any range, still fetches what the other conditions match.
A count on a changed component still claims each tuple that it counts, and all waiters for one value wake together.
