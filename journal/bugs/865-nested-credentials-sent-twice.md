# Nested credentials were both sent

**Found by** a model that wrote none of the code, on real nodes behind nginx.

**How it showed.** A host had one `Authorization`, and a path below it another, or an `oauth` line. Calls carried both, and nginx refused each with 400.

**Cause.** The longest URL counted for `tls`, `sign` and `oauth`, but headers added up.

**Fix.** One rule for all: [each slot](892-credentials-go-to-another-team.md) is filled by the line with the longest URL. `oauth` has the slot of `Authorization`.

**Test.** `ServiceCredentialsTest.ofNestedCredentialsOnlyTheClosestIsSent`. The simulation has no credentials.

**Cost.** A header can no longer be given twice. Its values go on one line.
