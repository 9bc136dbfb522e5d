# 1660. A participant ignores the manager and the labels that it names

**Found by.** A model that wrote none of the code, when it attacked the fix of [1627](1627-participant-skips-the-managers-begin.md) on a real application.

**How it showed.** Under row-level security, three sales were confirmed with no debit.

**Cause.** That fix chose one manager for all participants, and gave it a template's copy of the definition, which has no labels.

**Fix.** Each participant gets the manager that Spring would choose: by its annotation, its class's qualifier, the configurer, or the primary bean. If that leaves several, the application does not start. `doBegin` gets the labels, the qualifier and the name.

**Test.** `ManagersIT`, with `named` and `labelled`. The other ways to choose have none.

**Cost.** None.
