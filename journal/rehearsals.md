# Rehearsals

**Problem.** The README, the runbook and the dashboard were written by those who knew the answers, and tested only as far
as their commands parse. So someone who had not read the code followed them to the letter, at 9b18f01 and after.

## A newcomer

A fresh clone, an empty Maven cache and two cores. The demo took 62 s, its build included. Then a new program (a
hospital's rota) was written, tested and deployed, with some sixty mistakes made on purpose.

| Stumble | Now |
| --- | --- |
| **`./fermata test` did not start on fewer than four cores**: a quarter of two is no thread. | It rounds up. The suite then passed on two cores, in 26 minutes (5ae8a45). |
| **An unknown outcome said "ask again with the same id", but a random id was never shown.** A repeated `put` could act twice. | It is shown. |
| With the cluster down, 20 s of silence and then `java.net.ConnectException`. | It says after 2 s that nothing listens there. |
| `start --wait` said `aborted (failed)`, and not why. | It gives the file, the line and the exception. |
| A service without an address or a stub "answered with status 501". | A failed call's message has the start of the answer. |
| A test said that a workflow never ends, but not where it waits. | It names each branch's line. |
| A test could not ask for a result that is no record, and a misfit had no message. | `result` takes scalars, and there is `resultJson`. |
| A library in the JAR was refused in 100 lines. A wrong option printed 30. | One line, and two. |
| `put seats '{…}'` took the JSON for the key, and committed. | Refused. |
| Maven on a JDK 17 said "Unrecognized option". | It says which JDK it needs, and how to find one. |
| `LocalDate` and `UUID` could not be in a record. | They can. |
| A node started with another host's certificate, and nobody could reach it. | It refuses to start. |

Two were left then, and [mended later](fresh-reading.md#two-mistakes-that-a-deploy-now-finds): a channel whose record
cannot travel as JSON, and a misspelt `--service`.

## The runbook

Secured nodes from `./fermata dist` and `fermata certify`, each on an address of its own, under 30 purchases a second.

| Entry | How it went |
| --- | --- |
| Crashed, frozen; a lost or damaged disk; a machine gone for good; a rolling restart | As written. Each node was ready again in about 5 s. |
| A full disk | The exit code is 74, which nothing listed. Exit code 70 was not rehearsed. |
| A split | As written, but a read on the small side had waited 10 s for its 503. Now it takes 1.3 to 2.5 s. |
| No majority; a power cut | As written. `status` and the console repeated a reason of 200 characters for every shard, and now tell each once. |
| **Most disks gone** | **Vouching for the one left did nothing.** It also takes a blank node under each lost id. |
| A second machine gone during a rebuild | There was no entry. A blank node under its id mends it, even at another address. Asking why that is safe found [a lost write](old-disks.md#half-of-an-even-group-is-not-enough). |
| 429; a stuck workflow; rewinds; a service down; a bad program; a restore onto blank nodes | As written. |
| A clock jumped | Five hours either way did nothing. 1,000 days made that node refuse tokens, which the entry now says. |

`./fermata chaos --tls --rate 60`, at 730331c with seed 66533720201080, dealt 19 faults to 10,819 purchases, and every promise held.

## Monitoring

A real Prometheus scraped that cluster, with [this configuration](../docs/monitoring/prometheus.yaml). Every panel's
query gave figures, and all eight rules were evaluated without an error. Two fired and three more became pending, each
during its fault. The other three (stuck commits, conflicts, descriptors) were not provoked for long enough, so
`MonitoringIT` now plays each rule a made-up twenty minutes. Writing those showed that the rule for stuck commits stayed
silent after a restart of all nodes, when there is no counter yet to be zero.

**"Nodes down" showed 0 with two of three dead**, since only a control group with a majority can declare that. It now
counts failed scrapes.

Not done: no Grafana was to be had, so the dashboard's layout has never been seen. The unit passes
`systemd-analyze verify`, but has not run under systemd.
