# Models of rewinds

## Replay, retry or pause

`python3 replay_model.py` runs the programs of `replay_programs.py` under the rule and under each option that lost, in about a minute on three cores.
`replay_results.txt` has its output, and [judging-rewinds.md](../../judging-rewinds.md) explains it.

## The earlier rule

This model checks the rule of [rewinds.md](../../rewinds.md), and needs only Python 3.

| Command | What it does |
| --- | --- |
| `python3 run.py rule 100000` | Rewinds random programs under the rule, and reports faults. |
| `python3 run.py idle 5000` | Rewinds with nothing changed. The ending, its time and the deeds must be the same. |
| `python3 run.py variants 5000` | The first candidate, and other variants. |
| `python3 run.py flaws 5000` | 13 planted flaws. Each must show a fault. |
| `python3 run.py plausible 500` | How often 18 hand-written programs end in `conflict`. |

`results.txt` has the output. "Early" is counted from when the workflow first saw the tuples and answers that led to the timer.
The model has no checkpoints, failovers, staged tuples or failing branches.

`spike.patch` puts the rule into the real interpreter at c80dc072. Apply it, and delete `NotesTest` and the 13 classes that
rewinds.md lists under "What went". It is evidence, not a finished change: the variable `SPIKE_QUESTIONS`, a pattern over `service/operation`,
stands in for `Operation.question()`.

`guard-without-exemptions.patch` is the repair of `ReplyGuard` that lost to [the seal](../../the-seal.md). It is an extract from a larger change to 3235b326, to be read and not applied.
