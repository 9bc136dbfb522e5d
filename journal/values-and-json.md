# Values that survive JSON, and fields that survive old programs

## The problem

A review found that `10.50` came back as `10.5`, that `exactly` missed a set built in another order, that
`@JsonProperty` and `where(Line::quantity, "2")` were ignored, and that `%tF` used the node's time zone. It also found
that a parked workflow erased a field which its record did not know.

The cause of the first three is one decision: equal values were made equal *bytes*, so that shards need only compare
bytes. Java has two equalities for decimals, and JSON has no sets. Going through the class found more: `-0.0` came back as
`0.0`, a null `Optional` came back empty, JavaScript's `12:00:00.000Z` did not match an `Instant`, `%h` printed
identity hashes, and `Locale.getDisplayName` used the node's language.

## Decimals

| Option | Why not |
| --- | --- |
| One row for equal numbers; the first spelling stands | Whoever puts 10.50 after 10.5 takes 10.5. |
| Decimals as strings | Ranges, and clients that send numbers, stop working. |
| A stored name made of two hashes, value and spelling | Every structure that is keyed by a tuple's bytes would need prefix lookups. |
| **Store the scale; conditions compare by value** | Chosen. |

The price: `exactly` on a tuple with a number is a condition on the whole tuple, not a lookup of its bytes. A large
channel builds an index for it on demand, and no hunch answers it. What it picks is still claimed by its bytes, so
commits are unchanged, and Tidewell's `{}` is not affected. The contract says that equal tuples are counted, and a test
puts `1` and `1.0`, so the gateway merges such rows within a page.

## Versions

Call keys and journal digests hash the JSON. So `Start.encoding` fixes the rules for a workflow's life. A digest covers
the pattern *as the program wrote it*, and the translation into typed conditions is free to improve. An old workflow
gets the better conditions on shared channels, where its findings are recorded, and keeps the old ones on private
channels, where a replay computes them again. A journal recorded at d5e6845 is replayed in `ValuesTest`.

Checkpoints gained state, so those of d5e6845 are refused, and their workflows are replayed once from the start.

## Unknown fields

| Option | Why not |
| --- | --- |
| A hidden field in each record, which a put writes back | Lost by `new Item(i.name(), i.count() - 1)`, which is the usual case. |
| Copy unknown fields to any later put on that channel | Unsound: a new `total` would be kept beside a changed `quantity`. |
| Refuse to take such a tuple | Stops consumers that lose nothing, on every deploy that adds a field. |
| Check at each put | Misses a put before its take, counts cancelled branches, and changes how old journals replay. |
| **Check the net effects at the commit** | Chosen. An unchanged record gets its stored JSON back; a changed one stops the workflow. |

It stops some harmless workflows: one that takes a job with a new field and puts an unrelated job looks like an update.
The first version also stopped one that moved a mix of old and new tuples, because only the new ones were remembered.
