# 1311. The metrics show the team in `default` what other teams call their things

**Who found it.** An outside review. The manual's cure was an option on each token.

**Cause.** A `read` token without a namespace stood both for the team in `default` and for Prometheus.

**Fix.** Prometheus gets the role `monitor`, which can read nothing else. For a team's token, other namespaces' series are summed under one name.
Dropping them would have silenced the alerts of everyone who had not yet changed Prometheus's token.

**The same mistake elsewhere.** `fermata_tuples_malformed_total` named a channel without its namespace, so no filter could have found it. It now names that of the workflow.

**Tests.** `ForeignNamesTest`, and `NamespacesIT.noMarkCrossesOnAnyRoute` on a real node.

**Cost.** One more role. A name in `default` that has a slash is summed too.
