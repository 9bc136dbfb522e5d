# 1314. On Jetty or Undertow, a confirm can wait for the threads that wait for it

**Who found it.** The model that fixed bug 872, by reading. It was not reproduced on those servers.

**Cause.** The starter keeps threads for endings only on Tomcat. For other servers the manual asked for virtual threads, and nothing checked that.

**Fix.** An application with a participant does not start on another embedded server without them, and says why.

**Test.** `DeclarationsTest.aServerWhoseThreadsCannotBeKeptForEndingsIsRefused`.

**Cost.** On Java 17, a participant needs Tomcat.
