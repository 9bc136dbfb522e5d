# A drill called other namespaces' real services

**Found by.** A model that wrote none of the code, by reading.

**How it showed.** `restore --service bank=STUB` redirected only the default namespace's bank, and said nothing of the others.

**Cause.** A bare name means the default namespace.

**Fix.** The command refuses while another namespace has a service of that name that is not named too.

**What else was tried.** On paper: redirecting all of them. In a real move, that would send one team's calls to another team's service.

**Test.** `RestoreTest.soIsANameThatLeavesAnotherNamespacesServiceAtItsRealAddress`.

**Why the simulation missed it.** It runs no command.

**Cost.** One option for each such service.
