# 934. A renewed certificate that arrives seconds before it is valid is never used

**Who found it.** A model that wrote none of the code, on a secured cluster.

**How it showed.** The operator's own authority had a clock 8 s ahead. The node warned once, kept the old certificate, and locked all clients out when that expired.

**Cause.** `SecurityWatcher` took files as dealt with once it had tried them, as if the verdict depended on their bytes alone.

**Fix.** It tries again at each poll for as long as there is a problem, and logs only when the files or the problems change.

**Test.** `ReloadTest.aCertificateThatComesEarlyIsUsedOnceItIsValid`. Our own authority dates back by a day, which hid this from every test.

**Cost.** None while the folder is sound.
