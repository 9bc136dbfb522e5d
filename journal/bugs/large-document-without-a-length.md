# A whole JSON document without a length was unreadable if it had over 16 KiB

It was never released for plain HTTP.

## How it showed

By reading, when [the rule for answers without a length](end-of-a-tls-answer.md) was extended to plain HTTP. An HTTP/1.0 service that sends its JSON as `text/html` or `text/plain` had worked at any size.
Now its program got `UNREADABLE` from 16 KiB on, after the service had acted.

## Cause

Of a body that may be cut short, only an excerpt was recorded, as of one that is too large. The excerpt is no document.

## Fix

Such a body is recorded whole. The manual's caveat is gone.

## Test

`AwkwardServicesTest.aLargeDocumentWithNoProvenEndIsRead`, which failed before the fix.

## Cost

A body that turns out to be unreadable takes as much of the history as a readable one. From 900 KiB on it still counts as too large.
