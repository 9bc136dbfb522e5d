# A filter with a missing value matched everything

## How it showed

An outside review of the workers and clients, on real nodes found it. A take with `match: { code: undefined }` took somebody else's voucher.

## Cause

The packages left out whatever was `undefined` or `None`, and a filter that is left out matches all.

## Fix

Both packages throw a `TypeError` for a missing key, match, bound, label or filter of a list. TypeScript also does for a missing id. In Java, `Query.of(channel, null)`, `matching(null)` and a take with such a null throw.

## Test

`test_languages.py`.

## Cost

A program that passes an optional filter as `undefined` or `None` must leave it out.
