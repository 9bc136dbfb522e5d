# Deployed JARs were never removed

**Fixed.** It lost nothing and gave no wrong answer. Each distinct JAR that was ever deployed stayed on up to three shards, and so in every backup.
Tidewell's has 28 KiB, and the limit is 32 MiB. Ten deploys a day of a 5 MiB JAR came to 18 GiB a year on each of those shards' replicas.

A first change stored a JAR only once its deploy had passed the checks. [A collector](../collecting-jars.md) now removes the rest.

`DeployTest.aJarThatWasReplacedAndNeverRanIsRemoved` showed it, as known bug 240, and is unchanged. `JarCollectionTest` has what must stay.
