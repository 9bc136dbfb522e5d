# OAuth: say what cannot be learnt, and follow the RFCs

## Whether nodes share a token

Two kinds of server need opposite things. One ends a client's token when it issues another, so nodes must share ([870](bugs/870-lanes-end-each-others-token.md): 21 of 60 once calls were refused when they did not).
The other accepts a token only from the address or certificate that asked for it, so nodes must not ([1625](bugs/1625-bound-tokens-are-borrowed.md)). Their token responses look the same.

We looked for a default under which neither refuses a once call. These were weighed by reasoning, and only the first was ever built:

| Option | Why not |
| --- | --- |
| Learn from a 401 | The call that teaches it is lost. It took three flags and two more fixes, and was still wrong. |
| Share by default, since RFC 6750 says that anybody who has a bearer token may use it | A file that worked at a server which binds tokens would have its calls refused after the upgrade, with no warning. |
| Each node its own by default | The same, at a server that allows one token. |
| Probe the service first | No request is known to be harmless and to need a token. |
| A new token for each once call | Where only one token is allowed, calls at the same time end each other's. |
| The node that fetched the token sends all calls | It suits both servers. But every request and answer takes a hop, one node carries the service's whole load, and a once call is lost if either of two nodes dies. A clean stop would have to drain other nodes' calls too. All users would pay that for a rare kind of server. |
| **The line must say it** | Chosen. |

With one node the two choices are the same, so there a line without the word keeps working. A node whose seeds name another refuses it at its start, which is when an operator is looking.
Seeds are optional, so the sender also checks the cluster's size, and keeps such a line's calls unsent.

A node that showed a certificate used to stop sharing by itself. That was a guess too, and it is gone.

## Departures from the RFCs

| Before | Now | Source |
| --- | --- | --- |
| A repeated `resource` kept only the last | All are sent, and so are repeated `audience`s | RFC 8707, section 2; RFC 8693, section 2.1 |
| Any other repeated word kept the last | The line is refused | RFC 6749, section 3.2 |
| `auth=post`, or any misspelling, meant Basic | It means the form. An unknown value is refused | RFC 6749, section 2.3.1 |
| Quotes became part of a secret, also of a signing secret | They delimit a value | |
| A `+` became a space in every parameter | Only in `scope` | |
| A fragment of the token URL was dropped | The line is refused | RFC 6749, section 3.2 |
| `token_type` was ignored | A token of another type is not used | RFC 6749, section 7.1 |
| An error code with a capital or a digit was shown as "no token" | Any code that the RFC allows is shown | RFC 6749, section 5.2 |
| A failing server was asked every second | `Retry-After` is obeyed, and refusals back off to 30 s | RFC 9110, section 10.2.3 |

A response with no `token_type` breaks the RFC, but such servers worked, and refusing them would gain nothing. `bearer_type=` keeps those working that have a name of their own for the type.
`error_description` is not shown: a call's last error is stored and shown to readers, and free text may quote the request.

A lent token used to travel as an imitation of a server's response, with private fields that a real server could have set too. It is now a message of its own.

## Why no library

An OAuth library would replace the building of one form and the reading of four JSON fields. The faults above were mostly in reading our own line, and in when to ask again, which no library does.
The request must also go through the node's transport, for its proxies, its certificates and its event loop. So we use the JDK's `URLEncoder` and `Base64`, and the project's JSON parser. No library was tried.

## A wrong first attempt

The loan at first had one lifetime, cut to the lender's expiry. A keeper that took over such a token would then have renewed it before its holder did, and so ended a token in use. A loan now has both times.
