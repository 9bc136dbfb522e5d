# 3660. After a link had healed, its ends kept sending each other back to the relay

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** The way through two near nodes' relay took 600 ms, and their link was silent once, for a few seconds. Afterwards their lanes went back to the relay about three times a second, with no end in 75 s.
After a power cut of 78 machines, lanes took a relay 39,249 times, though no link was broken.

**Causes.**

- `RelayNetwork.onTraffic` took any relayed packet as the sender's word that the link was broken. With a slow relay that word was older than the healing, and the answer to it was relayed too.
- A direct probe had only 50 ms longer to return than a relayed one, however late both ends were. Packets that came directly meanwhile did not end the suspicion.
- Each change of route resent all open requests to that node, had its workflows assigned again, and marked it as suspect for a moment. So a node that was late got more work.
- The handshake of each new link ran on lane 0, and took several of its turns. So a node that was replaying or starved could keep its links, but make no new one within the dialler's 1.5 s. Direct links stayed down for 10 to 17 s.
- The failure detector counted a peer's silence at the ticks of any lane, also while the lane that had sent the ping was stalled, and could not read the answer.

**Fix.**

- A lane takes a relay only on its own evidence. It still answers a relayed packet by the same way at once, but marks that as tentative, and probes the link. A tentative packet moves nobody, and a tentative route resends nothing.
- An echo says when its probe left. The direct link gets half of the relayed echo's time on top, and any packet that comes over it ends the suspicion.
- Leaving a relay that works resends nothing, and no change of route makes a node suspect.
- Handshakes run on the thread that accepts clients.
- Silence counts only at the ticks of a lane that has pinged the node.

**What each part gained.** Twelve nodes on three cores were killed and started again under load, with [kill_all.py](../experiments/kill-all/kill_all.py). Each count is one run.

| | Relays taken in 70 s |
| --- | --- |
| Release 0.6 | 785 |
| With the new rules, and a warm-up that gives way | 219 |
| With the handshakes off the lanes too | 25 |

**A wrong guess.** We had taken all those relays for mistakes. Many were right: the log showed direct links that stayed down for ten seconds, and that led to the handshake.

**Options.** The review proposed to let a relayed packet only start a probe. Then the first answers after a real break would go over the broken link, and their requests would wait a second for a resend.
TCP's own count of unacknowledged bytes would tell a late node from a broken link exactly, but not behind a proxy, which acknowledges everything.

**Tests.** `RelayNetworkTest` has the two cases of `SlowRelayTest`, which is deleted, and three new ones. `FailureDetectorTest` and `TransportTest` each have a stalled lane. The tests had missed all this because their links were either quick or dead, and never late.

**Cost.** A probe and its echo have up to six more bytes. A broken link is bypassed later by half of the relay's round trip, in whole ticks of 50 ms. The end that only follows resends its own requests up to 200 ms later.
A node of release 0.6 neither marks its packets nor passes the mark on, so the old behaviour can show until all three nodes are upgraded.
