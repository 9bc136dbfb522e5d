# 902. A JAR of 28 MiB is refused, and its static fields are blamed

**Who found it.** An outside review.

**Cause.** A deploy loads the program in a child process, and weighs that process's whole heap against the 64 MiB that static data may take. The JAR is in there twice, packed and unpacked.
The review guessed at the guard around the initializers, but that counts only time.

**Fix.** Both sizes are taken off. Each has its own limit of 32 MiB.

**Test.** `WeighingTest`. The simulation has no child processes.

**Cost.** A loaded program can take up to 128 MiB of a node's heap, in place of 64. The cache of programs is still bounded by their number alone.
