# A service's own reverse proxy may repeat a once call

No node can prevent it, and nothing was changed.

**Found by** a model that read the manual for excused bugs, after [a forward proxy had done so](squid-repeats-a-once-call.md).

**How it shows.** HTTP defines `PUT`, `DELETE` and `GET` as idempotent, so a reverse proxy may pass one to a second backend when the first fails.

**Why there is no fix.** The node writes the request once and reads one response. Its bytes are the same whether or not the proxy repeats, HTTP has no header that forbids it, and the service chooses the method.

Refusing once deeds with such a method was weighed. It would stop programs whose services have no proxy, and leave their authors only `keyed()`, which repeats more.

**Test.** `OpenCallBugsTest` shows it with the real nginx and two backends.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
