package dev.fermata.node.tracing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.net.URLDecoder;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Level;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends spans by OTLP over HTTP, counts them, and logs when the collector fails or is back. */
public final class OtlpExporter implements SpanExporter {
  private static final Logger LOG = LoggerFactory.getLogger(OtlpExporter.class);

  /** The SDK's logger, which is switched off. This reference keeps it from being collected. */
  private static final java.util.logging.Logger SDK_LOG =
      java.util.logging.Logger.getLogger("io.opentelemetry");

  private final SpanExporter otlp;
  private final Counter exported;
  private final Counter failed;
  private final AtomicBoolean failing = new AtomicBoolean();

  /**
   * @param endpoint the collector's base URL
   * @param headers as in {@code OTEL_EXPORTER_OTLP_HEADERS}: {@code NAME=VALUE,NAME=VALUE}
   */
  public OtlpExporter(String endpoint, String headers, MeterRegistry registry) {
    SDK_LOG.setLevel(Level.OFF);
    var builder = OtlpHttpSpanExporter.builder();
    builder.setEndpoint(endpoint.replaceFirst("(/v1/traces)?/*$", "/v1/traces"));
    for (var header : headers.isBlank() ? new String[0] : headers.split(",", -1)) {
      var pair = header.split("=", 2);
      if (pair.length != 2 || pair[0].isBlank()) {
        throw new IllegalArgumentException(
            "OTEL_EXPORTER_OTLP_HEADERS must be of the form NAME=VALUE,NAME=VALUE.");
      }
      builder.addHeader(
          pair[0].strip(), URLDecoder.decode(pair[1].strip().replace("+", "%2B"), UTF_8));
    }
    otlp = builder.build();
    exported = counter(registry, "exported");
    failed = counter(registry, "failed");
  }

  private static Counter counter(MeterRegistry registry, String outcome) {
    return Counter.builder("fermata.spans")
        .description("Spans that were sent to the collector")
        .tag("outcome", outcome)
        .register(registry);
  }

  @Override
  public CompletableResultCode export(Collection<SpanData> spans) {
    int count = spans.size();
    var result = otlp.export(spans);
    return result.whenComplete(() -> note(result, count));
  }

  private void note(CompletableResultCode result, int count) {
    boolean success = result.isSuccess();
    (success ? exported : failed).increment(count);
    if (!failing.compareAndSet(success, !success)) {
      return;
    }
    if (success) {
      LOG.info("The collector takes spans again");
    } else {
      var why = result.getFailureThrowable();
      LOG.warn(
          "Spans are dropped until the collector at --otlp-endpoint takes them: {}",
          why == null || why.getCause() == null ? "it refuses them" : why.getCause().toString());
    }
  }

  @Override
  public CompletableResultCode flush() {
    return otlp.flush();
  }

  @Override
  public CompletableResultCode shutdown() {
    return otlp.shutdown();
  }
}
