# A comparator or a `hashCode` with an effect noticed a save

Found by a model that wrote none of the code, in the probe that showed [1121](1121-views-show-hidden-state.md).

## How it showed

A comparator counted its calls. The count was higher after a checkpoint or in a fork than in plain Java.

## Cause

A save searched each tree for each of its keys, and added a heap's elements to a second heap, to learn whether a key had changed in place.
A restore added a heap's elements again. Hash tables are searched and filled in the same way.

## Fix

Since [918](918-restored-tree-has-another-layout.md) a tree keeps its layout, so the search had become needless, and is gone. A heap now gets its array back as it was.
We took it that neither compares anything now. For trees that was wrong: see [1920](1920-a-save-still-compares-keys.md).

## What was left

A `hashCode` or `equals` with an effect still noticed, and so did a comparator when the bounds of a `headSet` or `subMap` were restored. Such a workflow is [now stopped](../keys-with-effects.md). Two fixes lost on paper, and neither was built:

- Store each hash, fill the table with stand-ins, and swap the keys in. But the JDK turns a crowded bucket into a tree that is ordered by `compareTo`, and a search would then miss keys.
- Undo the effects afterwards. An object that is built whole, and not filled, cannot be set back, and filling a table again calls `hashCode` again.

A `hashCode` that only caches its result is not affected.

## Test

`TreesTest` for comparators, and `KeyCheckTest`, `KeyEffectsTest` and `UnsavedHistoryTest` for the rest. The simulation's programs have no such methods.

## Cost

Two more private fields of the JDK are written. What is stored is the same.
