package dev.fermata.node.process;

import dev.fermata.node.storage.Storage;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** What the scrubber and the reads have found in the data folder, for Prometheus. */
final class StorageMetrics {
  private StorageMetrics() {}

  static void register(MeterRegistry registry, Storage storage) {
    FunctionCounter.builder("fermata.storage.damage", storage, it -> it.health().damageFound())
        .description("Databases and records in which damage was found")
        .register(registry);
    Gauge.builder("fermata.storage.damaged.replicas", () -> storage.health().damagedReplicas())
        .description("Replicas whose state is damaged and not yet repaired")
        .register(registry);
    Gauge.builder("fermata.storage.state", storage::stateBytes)
        .description("The size on disk of this node's replicas, without their logs")
        .baseUnit("bytes")
        .register(registry);
    FunctionCounter.builder("fermata.scrub.read", storage, it -> it.health().bytesScrubbed())
        .description("Bytes that the scrubber has verified")
        .baseUnit("bytes")
        .register(registry);
    Gauge.builder("fermata.scrub.age", () -> storage.health().sinceLastScrub().toSeconds())
        .description("Time since the scrubber last got through all files, or since the start")
        .baseUnit("seconds")
        .register(registry);
  }
}
