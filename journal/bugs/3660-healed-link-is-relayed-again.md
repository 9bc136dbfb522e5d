# 3660. After a link has healed, its ends keep sending each other back to the relay (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** The way through two near nodes' relay took 600 ms, and their link was silent once, for a few seconds. Afterwards their lanes went back to the relay about three times a second, with no end in 75 s. The slowest commits took 0.5 to 0.9 s, against under 0.1 s.

**Cause.** `RelayNetwork.onTraffic` takes any relayed packet as the sender's word that the link is broken, once 500 ms have passed since the link's last proof. With a slow relay, that packet is older than the proof. This comes from reading the code, and no fix has been tried.

**Test.** `SlowRelayTest` has a case that is expected to fail. Its control, which passes, has a nearer relay.
