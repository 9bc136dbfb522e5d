# A request for an OAuth token ignored the tls line of its path

**Found by** a model that wrote none of the code, on a real node.

**How it showed.** With a `tls` line for `https://bank/api` and a token URL below it, no token ever came. Where the host had another certificate, the token was fetched under that identity.

**Cause.** The line was looked up by the token URL's origin alone.

**Fix.** It is looked up by origin and path.

**Test.** `RealServersTest.aOnceCallOverTlsSpeaksHttp2OnlyIfItsServerHasNothingElse` gets its token through such a line. The simulation has no credentials.

**Cost.** None.
