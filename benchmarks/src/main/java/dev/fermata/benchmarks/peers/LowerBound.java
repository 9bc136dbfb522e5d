package dev.fermata.benchmarks.peers;

import dev.fermata.verification.plot.Latency;

/**
 * The costs that no design avoids on this machine.
 *
 * @param http a purchase's HTTP exchanges alone, at Fermata's sustained rate
 * @param twoWrites two replicated writes in sequence, at the calm rate
 */
record LowerBound(Point http, Latency twoWrites) {}
