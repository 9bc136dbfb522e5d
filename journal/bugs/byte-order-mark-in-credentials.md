# Files of credentials could not have a byte order mark

## How it showed

A user saved a token and `--service-headers` with an editor that begins UTF-8 with a byte order mark. Both were refused, with no word of the cause. A file in UTF-16 got "Input length = 1".
The first line of a list of revocations was ignored, with a warning.

## Cause

The mark was read as part of the first line.

## Fix

`TextFiles` reads all three. It drops the mark, and names a file that is not UTF-8. It guesses no other encoding.

## Test

`ServiceCredentialsTest` and `ReloadTest.aListMayBeginWithAByteOrderMark`, which failed before the fix.

## Cost

None.
