# TypeScript sent an invalid date as null, and a promise as {}

## How it showed

An outside review of the workers and clients, on real nodes found it. A grant with a mistyped expiry was committed as one that never expires.

## Cause

`toJson` had a list of what to refuse.

## Fix

It accepts plain objects, instances with public fields and whatever has `toJSON`, and refuses all other objects, functions, symbols, invalid dates, and `undefined` in an array.

## Test

`test_languages.py`.

## Cost

One more check of each object that is sent.
