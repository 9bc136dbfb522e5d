# One team's calls carried another team's secret

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** Two teams had accounts at one supplier, and the file of credentials had the manual's two lines (a key, and `namespaces`) once for each. The first team's calls carried both keys, and the second's none.

**Cause.** The file reads like blocks, but has none: a `namespaces` line covers every credential of its URL. Of two such lines `closest` took the first, and nothing refused the second.

**Fix.** Each credential fills a slot: a header's name, `tls`, `sign` or `namespaces`. Two different ones for one slot, URL and namespace are refused with both line numbers.
The refusal needed a cure, so a line may name its own namespaces: `URL for buying X-Api-Key: ...`.

Reading the file as blocks was weighed and dropped. People write `namespaces` above a key as readily as below it, and a wrong guess would swap the two secrets.

**The same mistake elsewhere.** A request for an OAuth token chose its client certificate from all lines, whatever their namespaces. It now has only those of the call's namespace.
And the check that a `sign` line has its header ignored namespaces.

**Tests.** `ServiceCredentialsTest.theOrderOfLinesNeverDecidesWhoseSecretIsSent` and `eachNamespaceMayHaveItsOwnAccountAtOneUrl`. The simulation has no real transport, and so no credentials.

**Cost.** A node whose file has such a contradiction no longer starts.
