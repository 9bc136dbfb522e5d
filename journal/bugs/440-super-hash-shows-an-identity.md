# 440. `super.hashCode()` in a collection's subclass differed between JVMs

## How it showed

A tester hashed one list of enums in twelve ways, in the test kit. Two gave another number, both through `super.hashCode()` in a subclass that has no `hashCode` of its own.
A request with that number in it would differ in a replay on another node.

## Cause

`CollectionHashes` renames a collection's own `hashCode`, and leaves one for the JDK's tables in its place, which uses identities. It redirected `super` calls only in the classes that got such a method.

## Fix

It redirects them in every subclass.

## Test

`HashTablesTest.aSubclassGetsNoIdentityFromTheHashOfItsSuperclass`, which failed before the fix.

## Cost

None. No release had the bug.
