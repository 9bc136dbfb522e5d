# 886. Behind a caching proxy, a committed workflow is missing or running

**Who found it.** An outside review.

**Cause.** The API sent no `Cache-Control`, and HTTP lets a cache keep a 200, a 404 or a 410 that has none.

**Fix.** Every response begins with `cache-control: no-store`, in `Exchange`, so no route can forget it. The console's files had `no-cache` but no validator, so they lose nothing.

**Test.** `ReverseProxyIT.noProxyMayKeepAResponse`. The simulation has no HTTP.

**Cost.** 25 bytes for each response over HTTP/1.1.
