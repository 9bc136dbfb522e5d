# A token URL with a query stopped the node from starting

**Found by** a model that wrote none of the code, from public bug reports of other OAuth clients.

**How it showed.** An `oauth` line with `?p=...`, as Azure AD B2C has it, was "not of the form".

**Cause.** The URL was checked as a service's base URL, which may have no query. RFC 6749, 3.2, allows one.

**Fix.** Only its origin is checked so. The query is sent, and left out of logs, since it may hold a key. A URL with no path was refused too, and now works.

**Test.** `ServiceCredentialsTest.aTokenUrlKeepsItsQueryAndNeverShowsIt`. The simulation has no credentials.

**Cost.** None.
