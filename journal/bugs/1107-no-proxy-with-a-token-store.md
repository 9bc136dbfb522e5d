# 1107. With a token store, a power cut and an eviction stop a group of three

## How it showed

**It is open.** It was known when the store was [designed](../evictions.md#all-stop). The group goes on when the evicted node returns.

## Cause

A token has one keeper, and a store cannot be a proxy.

## A fix that is known

After its stop a replica adds its term, fences and last entry to its token in the store. A proven voter that is stuck takes the token by compare-and-set, and becomes its holder and proxy. The owner learns that from the store.
It was not built. A disk may be trusted without its keeper if the store is gone for good, and it could then not learn of its proxy, which is [bug 400](400-trusted-disk-beside-its-token.md) again. That needs an answer first.

## Test

`EvictionsTest.withATokenStoreOneLosesPowerAndReturnsAfterAnotherIsEvicted` is expected to fail.
