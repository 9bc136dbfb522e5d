package dev.fermata.node.process;

import dev.fermata.node.tracing.OtlpExporter;
import dev.fermata.node.tracing.Tracing;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's command-line options for tracing. */
final class TracingOptions {
  /**
   * Shows where each workflow spent its time. It is off because it needs a collector, which gets
   * about 4 KB for each commit. Its cost in time is not known: the only runs were on an overloaded
   * machine. Turn it on if you have a collector, and lower {@code --trace-ratio} under heavy load.
   * See journal/tracing-and-audit.md.
   */
  @Option(
      names = "--otlp-endpoint",
      paramLabel = "URL",
      description = {
        "Send spans to this OpenTelemetry collector, such as http://localhost:4318.",
        "OTEL_EXPORTER_OTLP_HEADERS gives its credentials."
      })
  private @Nullable String endpoint;

  @Option(
      names = "--trace-ratio",
      paramLabel = "SHARE",
      description = "The share of the workflows without a traceparent that are traced.")
  private double ratio = 1;

  void check() {
    if (!(ratio >= 0 && ratio <= 1)) {
      throw new IllegalArgumentException("--trace-ratio must be from 0 to 1.");
    }
    if (endpoint != null && !endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./~-]*)?")) {
      throw new IllegalArgumentException(
          "--otlp-endpoint must be a URL such as http://localhost:4318, with no password or query.");
    }
  }

  /** Null if tracing is off. */
  @Nullable Tracing start(String node, Supplier<String> cluster, MeterRegistry registry) {
    if (endpoint == null) {
      return null;
    }
    var headers = Objects.toString(System.getenv("OTEL_EXPORTER_OTLP_HEADERS"), "");
    return new Tracing(new OtlpExporter(endpoint, headers, registry), node, cluster, ratio);
  }
}
