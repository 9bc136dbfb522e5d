package dev.fermata.node.transport;

import java.util.concurrent.atomic.LongAdder;

/**
 * What a node has sent to other nodes, over all its lanes.
 *
 * @param dropped packets that were not sent, because they were too large or their link was full
 * @param writes writes to sockets, each of which carries the packets of one turn
 * @param twins connections from a second machine with the id of a node that is up
 */
public record LinkCounters(
    LongAdder packets, LongAdder dropped, LongAdder writes, LongAdder bytes, LongAdder twins) {
  LinkCounters() {
    this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
  }
}
