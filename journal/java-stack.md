# Fitting a Java team's stack

## The client's JSON

The client threw on `Instant`, wrote sets in iteration order and did not name a sealed type's variant. So a tuple that it put could differ
from the one that a workflow would put, and a take by an equal value could miss.

| Option | Why not |
| --- | --- |
| One codec for nodes and client | The nodes' codec reads annotations with Java 24's class-file API, writes protobuf's byte strings, runs constructors on a workflow's budget, and keeps an older encoding. Moving it to Java 17 would touch the hot path and every call key. |
| Configure Jackson | It names a variant by the value's class, where a workflow goes by the declared type. It also takes `isUrgent()` for a field. An application chooses Jackson's version, and so its behaviour. This was judged from its documentation, and not built. |
| **A second, small codec over Jackson's trees** | Chosen. `ClientValuesTest` compares the two byte for byte on 3,000 random values. What is no tuple type still goes to Jackson, as before. |

The price is two places to change when a type is added. Two details were not obvious: a `BigDecimal` cannot hold `-0.0`, and Java 17's
`Double.toString` can give other digits than Java 25's, which would make another tuple.

## Going straight to the home

The client, the stubs and the load driver share one class, `Homes`. The stubs' own copy took the hash modulo the number of shards, which is
wrong between two doublings. `/v1/cluster` now gives `initialShards`, the other number that linear hashing needs.

- **The map is only a hint**, and is used for the first attempt alone. So there is no redirect and no version to check.
- **Using every node exposes a client to every node's freeze.** A request that went to a home is therefore moved once that node misses a probe.
  Doing so for all requests would resend slow ones, such as deploys, to an overloaded cluster.
- **Advertised addresses are used only on request.** Behind a proxy or in containers they may lead nowhere, or to another cluster.

A wrong guess: that futures would share one connection from the start. The JDK opens one for each request until the first upgrade to HTTP/2
has ended. A first burst of 3,000 calls left 686 open files and took 2.3 s. With the burst waiting for one probe, it was 29 files and 1.3 s
(one run each, three local nodes, Java 17). What the saved hop gains for this client has not been measured.

## Artifacts

| How a new project finds them | Why not |
| --- | --- |
| Bundled JARs in system scope, as before | No sources, no transitive dependencies, and two copies of Jackson beside an application's. |
| `fermata new` runs `mvn install` | The archive has no sources, and it would rebuild the JARs that are running. |
| A file repository inside the project | A mirror of `*` hides it, and it is one more thing to remove later. |
| **`fermata new` copies its own JARs and their POMs into the local repository** | Chosen. The template's POM is then the one that a published version needs. |

## The starter

- **A servlet in the application's own server.** A second server would need its own port, TLS and shutdown. A controller would be subject to
  the application's JSON settings and exception handlers, which would change what a workflow sees.
- **No table of idempotency keys.** A key protects only if it is stored in the same transaction as the change, which only the method can do.
- **A missing operation is 501, not 404.** The example takes 404 for "no such item", and an old instance during a rollout should be retried.
- **An unexpected exception's message is not sent**, since a failure's body is kept in the journal.
- **The workflow's id is read from the reply token.** The header escapes spaces but not `%`, so decoding it would have refused the id `5%`.
- **The application does not deploy its workflows.** That would give every instance an admin's token.

## TypeScript

The errors came from schemas that said too little. `type: object` without `additionalProperties` becomes a type that admits no field, so no
tuple or input compiled. OpenAPI Generator stopped at bodies without a schema.

## Containers

- **Founding is never automatic.** A Helm hook or a Compose dependency would found a new cluster on lost volumes, and tools such as Argo CD rerun hooks.
- **One Service for each pod**, in place of the usual headless names. Those change their address with each pod, and DNS caches delay the peers.
- Reading the transport for this showed that it kept a DNS answer for its whole time to live, which Docker sets to ten minutes. It is now five seconds at most.
- No container engine could be run. [The guide](../docs/containers.md#what-was-checked) lists what was checked instead.
