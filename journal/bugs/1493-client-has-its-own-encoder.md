# 1493. The Java client encoded and limited values by code of its own

**Found by** an outside review, as the root of bugs 866, 874 and 994.

**How it showed.** Comparing the two found three more differences.

- A record with `@JsonCreator` on its constructor was deployed, but the client left it to Jackson. So it put another tuple than a workflow would: with unsorted sets, and a field for each getter.
- The client could not read a `BigInteger` with over 1,000 zeros, which a workflow can write.
- It wrote values that a workflow cannot: too deep, with too long a number, or with half a character.

**Fix.** `dev.fermata.values` has the one encoder, canonical writer, set of limits and reading of annotations, for Java 17. Each side only finds types and annotations for it: the client by reflection, and the nodes in class files.
It is in the JAR of `api`, since a module of its own would break every class path that lists the client's JARs.

**What is still written twice.** Decoding, the outline of a type, and the analysis of constructors. The nodes decode from an index of tokens and run a program's constructors under guard, and the client falls back on Jackson.

**Test.** `ClientValuesTest`.

**Cost.** The client parses what it has encoded, since its interface has trees. Its JSON has sorted fields.
