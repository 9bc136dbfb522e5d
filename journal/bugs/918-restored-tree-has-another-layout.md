# A restored `TreeMap` had another layout

Found by a model that wrote none of the code, on real nodes.

## How it showed

A calendar's comparator took overlapping slots as equal. After a restore, `get` named another booking. A quote was changed after a wait, removed and added again, and the restored set had it twice. Both programs bend Java's contract, but the deploy accepts them, and in Java they always do the same.

## Cause

A tree was refilled in ascending order. Its layout follows from all its past changes, and such searches show it.

## Fix

A checkpoint has each node's depth and colour, and `TreeLayout` links the nodes again without comparing any keys. Trees of strings and numbers in their natural order cannot show their layout, and are saved as before.

No public method gives the colours, so this reads and writes private fields of the JDK, which [the design](../continuations.md) had avoided. The other ways were worse, on paper:

- A tree of our own must be a `TreeMap` with all its views: about a thousand lines.
- Probing with a comparator shows the depths, but not the colours that decide later rotations.
- Refusing to save any tree with a comparator would pause sound programs.
- A renamed copy of the JDK's tree, loaded with the program, would be no `TreeMap` to the JDK's own methods.
- `--add-opens` would be a flag that every user's tests must pass. `Unsafe` costs them only a warning, which Protobuf causes anyway.

## Test

`TreesTest`. The simulation's programs keep Java's contracts.

## Cost

A byte for each entry of such a tree. `JdkField` uses `sun.misc.Unsafe`, which a later JDK will remove, and must then give way to `--add-opens`. What is stored does not depend on the JDK.

Older checkpoints come back as they did. But a fork's copy now keeps the layout too. So a running workflow that has already seen the other layout in a fork can be paused as `diverged` when it is replayed.
