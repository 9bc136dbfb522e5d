# The commands committed mangled keys, and exited with 0 when their output was lost

## How it showed

The outside review found it.

Under `LC_ALL=C`, `put people Müller` committed under another key, and `read --json` printed `Z?rich`. `put handles @@x` committed under `@x`.
`changes >/dev/full` exited with 0, and named a position to go on from.

## Cause

The JVM decodes arguments and encodes output by the locale, and replaces what does not fit. Picocli reads `@name` as a file of arguments. `System.out` hides its errors.

## Fix

Output is always UTF-8. An argument that could not be decoded is refused with exit code 2. `@` is an ordinary character. A command whose output was lost exits with 1, and `changes` then names no position.

## Test

`OpenNodeIT`: `withoutALocale…`, `anAtSignIsPartOfAKey` and `aCommandWhoseOutputIsLostFails`.

## Cost

An argument cannot contain U+FFFD. A command whose reader leaves early, as `head` does, can exit with 1.

## Review

A second reviewer gave `put` a key in UTF-8 under `LC_ALL=C`, and one in Latin-1 under a UTF-8 locale. Both were refused with 2. An emoji was stored as given. Lost output was not tried.
