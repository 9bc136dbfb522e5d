# The promises and the security guide disagreed about revoking

## How it showed

The first independent check found it.

The promises said that certificates cannot be revoked, and that revoking a token needs restarts. The guide said otherwise.

## Cause

The promises were not updated when revocation was added.

## Fix

They now promise what the guide says and the code does, which is more than before.

## Test

No code changed. `MutualTlsTest.aRevokedCertificateLosesItsOpenLinksUntilItIsRenewed` and `SecurityIT.aRevocationTakesEffectOnAnOpenConnectionAndIsAudited` check both sentences.

## Cost

None.

## Review

A second reviewer read the change and found nothing, but ran no case against it.

A third reviewer revoked tokens at a real node: of a holder named `certificate`, with CRLF, after a line without its end, beside a damaged certificate or key, and across `certify` and a restart. Each got 401 within 3.5 s.
A file that is not UTF-8, and a line behind a byte order mark, are not obeyed, and the node warns of both.
