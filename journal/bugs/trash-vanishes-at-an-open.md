# Reopening a damaged database failed while RocksDB emptied its trash

## How it showed

`DamagedFilesTest.norDoesOneThatHidesACompactionOfOldTables` failed once, with `NoSuchFileException` for `000009.sst.trash`.

## Cause

Before it opens a database whose manifest may be cut, a node links all its files into a folder aside. RocksDB deletes obsolete tables slowly, on a thread that outlives the database, and one went between the listing and the link.
We had mended the same race in that test's own listing before, and had not looked for it in the product.

## Fix

Trash is not set aside, since it holds nothing that the database needs.

## Test

That one, unchanged, which meets the race only rarely. Other tests of its class now leave trash out when they copy a folder, and assert what they did. [A second reader](../checks/2027-01-09.md#second-readings) found that as strict.
