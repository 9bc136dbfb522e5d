# Coverage of workflows

JaCoCo reported every line of a workflow as missed, after a test had run them all. Its reports know a class by a hash of its bytes, and the loader rewrites those.

| Option | Verdict |
| --- | --- |
| Let the agent instrument the rewritten class | No report knows its hash or its probes. |
| Instrument the original, and load that | Each method then holds a shared, mutable array from the agent, which the rules forbid and a checkpoint would copy. |
| Instrument the original, and turn each probe into a label that becomes code only when the class is written | Chosen. The passes see no probe, and frames hold no array. |

The first two were rejected by argument. The probes are placed by the kit's own `org.jacoco.core`, and the agent only lends its arrays. Without an agent nothing of this runs.

With the agent on, 32 classes of tests of the kit and the continuations passed before the run's time limit. Two failed, and both start JVMs of their own. One got the agent twice.
In the other, a checkpoint did not fit the program as the second JVM had loaded it, probably since only one of them had probes. The kit never passes checkpoints between JVMs.
