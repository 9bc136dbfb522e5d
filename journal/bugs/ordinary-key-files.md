# Ordinary key files were refused, and a `noexec` folder gave a stack trace

**Symptoms.** A node refused a key that `openssl pkcs12` had exported, a key after a comment, and a certificate in one file with its key. A serial in capitals in `revoked`, which is how OpenSSL prints it, revoked nothing.

**Cause.** A node's own key had a reader of three lines, which took all text outside the dashes for Base64. It was there to spare the start the loading of Bouncy Castle, which already read the services' keys.

**Fix.** Bouncy Castle splits every PEM file, and the short reader is gone, with the second check that a key fits its certificate. A serial is parsed as a number. `tokens.key` and `--zone-file` may have comments, as the manual says of all files.

**The cost** is about 0.3 s at the start of a node with `--security`. In a new JVM on three shared cores, alternately, `Security.load` took 364, 402 and 491 ms before, and 586, 729 and 878 ms after.

The JDK's own `PEMDecoder` would avoid that, but it is a preview in Java 25, and reads no key in OpenSSL's traditional forms.

**The temporary folder.** RocksDB's library is copied there and then loaded, which `noexec` forbids. Falling back to the data folder would start the node, but Netty and LZ4 use the temporary folder too, and would silently drop to their slower code, without epoll's send timeout.
One setting mends all three, so the node exits with 1 and names it. A folder that is full or read-only gets the same message, where it used to be blamed on the data folder.

**Tests.** `KeyFilesTest` and `HostHabitsTest`.
