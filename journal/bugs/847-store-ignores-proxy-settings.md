# The S3 client had proxy rules of its own

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** Domains, subnets and loopback in `no_proxy` were ignored, and so was `https_proxy`.

**Cause.** The SDK read the settings itself.

**Fix.** `S3Store` asks `Proxies`, as calls do. The SDK's clients that fetch credentials still go by its own rules.

**Test.** `StoresTest.loopbackIsReachedWithoutTheProxy`.

**Why the simulation missed it.** It has no HTTP.

**Cost.** None.
