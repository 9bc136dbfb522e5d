# An admin could keep an action out of the audit log

## How it showed

The outside review found it.

A journal was exported through a URL with a host of 2,100 letters, and the log had the path `/`.

## Cause

The target was cut to 2,000 characters before its path and query were taken. By reading, a flood of requests could also overflow the queue of records.

## Fix

The target is no longer cut, since HTTP limits it to 16 KiB. An admin's request gets 429 while the queue is half full.

What is left: the files rotate, so an admin can still push old records out of a log that nobody collects.

## Test

`OpenNodeIT.paddingHidesNeitherThePathNorTheQueryFromTheAuditLog`, and `AuditLogTest.aLogSaysThatItIsBehindWhileItStillHasRoom`.

## Cost

While the log's disk hangs, admins are refused after some 2,500 requests.

## Review

A second reviewer read the change and found nothing. Padded exports were run too, but showed only that a GET's query is never recorded.

A third reviewer exported a journal through 12 odd targets: escapes, doubled slashes, fragments, and absolute URLs with a `?` in the host. Each that was served is in the log with its path.
The guide's exception for a GET's query hides nothing that matters: neither of the two admin routes that take a GET reads its query. But the guide had promised that query at `ed741bd2`, so it is now recorded (`OpenNodeIT.theAuditLogHasTheQueryOfAGet`).
