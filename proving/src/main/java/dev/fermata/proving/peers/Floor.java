package dev.fermata.proving.peers;

import dev.fermata.proving.bench.Latency;

/**
 * What no design avoids on this machine.
 *
 * @param http a purchase's HTTP exchanges alone, at Fermata's sustained rate
 * @param twoWrites two replicated writes in sequence, at the calm rate
 */
record Floor(Point http, Latency twoWrites) {}
