# Old keys and names were read as a namespace's (740, 741)

## How it showed

In a reading of the hash. A node of c80dc072 then accepted keys and channel names that begin with U+000E and hold U+000F, as raw bytes in a key may. It refuses such ids.

## Cause

- 740: ids and keys had one hash, which left out a prefix. So such a key was looked for on another shard than had stored it, and a split could sweep its tuples away.
- 741: any text between the two marks counted as a namespace, even one that nobody can name.

## Fix

`ShardMap.shardOf` hashes a whole key, and `homeOf` an id's local name. Only a word of a namespace's characters makes a prefix.
An old channel name with just such a prefix still moves to that namespace, and `upgrade --check` lists it, unless it got its first tuple while the backup was taken.
Every text of up to 256 bytes was a name, so only a longer prefix could avoid that.

## Test

`NamespaceTest` pins the shards, and `UpgradeCheckTest` reads a backup of that release.

## Cost

A pass over a namespace's name wherever its prefix is found. None in `default`. Not measured.
