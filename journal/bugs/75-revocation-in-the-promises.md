# The promises and the security guide disagreed about revoking

## How it showed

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
