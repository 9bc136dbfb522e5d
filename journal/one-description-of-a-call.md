# One description of a call, pushed or pulled

## The problem

An outside review ran the three workers against real nodes, and found about 25 bugs. The leases held. The faults were in what a handler is shown, what becomes of its answer, and what it can do to its worker.
The options below were judged by reading the code. Only the chosen ones were built, so there are no numbers for the others.

## Values outside the body

| Option | Why not, or why |
| --- | --- |
| Merge the query and the headers into the request, in the worker | They are text, and TypeScript and Python have no types at run time. `dryRun=false` would arrive as the string "false", which is true. |
| Store the whole record in the intent, beside its HTTP form | A call's key and its replay compare the intent. Calls in flight at an upgrade would lack it, and a pushed handler would never get it. |
| Only expose them | A handler that does not look still refunds the whole amount. |
| **Expose them, and refuse a call whose handler has not said that it reads them** | Chosen. It fails safely, and is the same for pushed calls once `Fermata-Headers` names the workflow's headers. Java has the types, so its record says what it reads. |

## Text or JSON

A request's `Content-Type` decides. The node cannot say the same of an answer without loading the program, and could not tell a pushed handler. So the handler's own type decides: a string is text.
A string that goes to a record is then either that record's JSON, or is refused.

## A place for confirms

| Option | Why not, or why |
| --- | --- |
| Claim beyond the places, and hand back what is no ending | No lease is ever handed back as unsent, so at-most-once calls would be lost. |
| Always keep a second claim open | It doubles the log entries of idle workers. |
| Only for workers that have a participant | Java and Python cannot tell, since an ending is an ordinary operation with any name. |
| **A claim for endings alone, while the worker is full or stopping** | Chosen. |

## Threads

An executor on the JDK's `HttpClient` does not help, since `sendAsync` completes on the common pool anyway. A private pool for the whole Java client would either have a bound, which callbacks can fill, or a thread for each of 100,000 open calls.
So only workers have private threads, and their number follows from their concurrency.

In Python, one background loop mends four bugs: the shared pool for lookups, a blocked loop, a second `asyncio.run`, and a fork.
