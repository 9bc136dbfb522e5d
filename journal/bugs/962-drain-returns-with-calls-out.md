# 962. `drain` returns while once calls are out

**Who found it.** A model that wrote none of the code, while attacking the fix that lets a clean stop wait for its calls.

**How it showed.** The command said that the node could be stopped for good. Its machine was switched off at once, and 5 to 8 calls that the bank had paid were `lost`. That showed in two runs of two, and in 5ddb48be too.

**Cause.** A drain's progress counts only replicas.

**Open.** It should also count the calls that the node has out. No fix has been tried, and there is no test yet.
