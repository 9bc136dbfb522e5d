package dev.fermata.node.tracing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Monitor;
import dev.fermata.core.schema.Repeat;
import dev.fermata.core.tuple.Namespace;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SpanLimits;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes a node's spans, and exports them from a thread of its own. A workflow's span and its
 * commit's are made when it ends, by its home's leader; a call's, by the node that sends it. Spans
 * that the collector does not take in time are dropped, so it never slows a workflow.
 */
public final class Tracing {
  private static final int MAX_QUEUED_SPANS = 32_768;
  private static final int MAX_BATCH_SPANS = 2_048;
  private static final int MAX_ATTRIBUTE_CHARS = 256;
  private static final Duration EXPORT_INTERVAL = Duration.ofSeconds(1);
  private static final long MAX_FLUSH_SECONDS = 2;

  /** The ids that the next span must have. The SDK's id generator takes no arguments. */
  private static final ScopedValue<SpanContext> GIVEN_IDS = ScopedValue.newInstance();

  private final SdkTracerProvider provider;
  private final Tracer tracer;
  private final Supplier<String> cluster;
  private final double ratio;

  /**
   * @param cluster gives the cluster's id
   * @param ratio the share of the workflows without a {@code traceparent} that are traced
   */
  public Tracing(SpanExporter exporter, String node, Supplier<String> cluster, double ratio) {
    this.cluster = cluster;
    this.ratio = ratio;
    var resource =
        Resource.getDefault().toBuilder()
            .put("service.name", "fermata")
            .put("service.instance.id", node);
    provider =
        SdkTracerProvider.builder()
            .setResource(resource.build())
            .setIdGenerator(new GivenOrRandomIds())
            .setSpanLimits(
                SpanLimits.builder().setMaxAttributeValueLength(MAX_ATTRIBUTE_CHARS).build())
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter)
                    .setMaxQueueSize(MAX_QUEUED_SPANS)
                    .setMaxExportBatchSize(MAX_BATCH_SPANS)
                    .setScheduleDelay(EXPORT_INTERVAL)
                    .build())
            .build();
    tracer = provider.get("dev.fermata");
  }

  /** Makes the spans of a workflow that has ended. */
  public void ended(Monitor.Ended ended) {
    var start = ended.start();
    var context = contextOf(start.getWorkflow(), start.getTrace());
    if (!context.own().isSampled()) {
      return;
    }
    var status = ended.status();
    var ending = status.getEnding();
    long now = ended.wallMillis();
    var builder =
        tracer
            .spanBuilder("workflow " + Namespace.localName(start.getType()))
            .setParent(context.parent())
            .setSpanKind(SpanKind.CONSUMER)
            .setStartTimestamp(Math.min(now, start.getWallMillis()), MILLISECONDS)
            .setAllAttributes(naming(start.getWorkflow()))
            .setAttribute("fermata.workflow.type", Namespace.localName(start.getType()))
            .setAttribute("fermata.workflow.state", ending.getCommitted() ? "committed" : "aborted")
            .setAttribute("fermata.workflow.rewinds", status.getRewinds());
    var span = ScopedValue.where(GIVEN_IDS, context.own()).call(builder::startSpan);
    if (ending.getCommitted()) {
      long since = ended.firstAttemptWallMillis();
      tracer
          .spanBuilder("commit")
          .setParent(context.asParent())
          .setStartTimestamp(since == 0 ? now : Math.min(now, since), MILLISECONDS)
          .setAllAttributes(naming(start.getWorkflow()))
          .startSpan()
          .end(now, MILLISECONDS);
    } else {
      var reason = ending.getReason();
      span.setStatus(
          StatusCode.ERROR, reason.substring(0, Math.min(reason.length(), MAX_ATTRIBUTE_CHARS)));
    }
    span.end(now, MILLISECONDS);
  }

  private static Attributes naming(String workflow) {
    return Attributes.builder()
        .put("fermata.workflow.id", Namespace.localName(workflow))
        .put("fermata.namespace", Namespace.of(workflow).name())
        .build();
  }

  /** Gives each attempt at a call a span, which the service is told as its parent. */
  public CallTransport around(CallTransport calls) {
    return new CallTransport() {
      @Override
      public void send(Post post, Consumer<Result> then) {
        var span = begin(post, false);
        calls.send(within(span, post), ending(span, then));
      }

      @Override
      public void repeat(Post post, Repeat why, Consumer<Result> then) {
        var span = begin(post, true);
        calls.repeat(within(span, post), why, ending(span, then));
      }
    };
  }

  /** Exports the queued spans, waiting at most two seconds. */
  public void flush() {
    provider.forceFlush().join(MAX_FLUSH_SECONDS, SECONDS);
  }

  private Span begin(CallTransport.Post post, boolean repeat) {
    var context = contextOf(post.workflow(), post.trace());
    if (!context.own().isSampled()) {
      return Span.getInvalid();
    }
    return tracer
        .spanBuilder("call " + Namespace.localName(post.service()) + "/" + post.operation())
        .setParent(context.asParent())
        .setSpanKind(SpanKind.CLIENT)
        .setAllAttributes(naming(post.workflow()))
        .setAttribute("fermata.call.repeat", repeat)
        .setAttribute("service.peer.name", Namespace.localName(post.service()))
        .setAttribute("http.request.method", post.method())
        .startSpan();
  }

  private static CallTransport.Post within(Span span, CallTransport.Post post) {
    var ids = span.getSpanContext();
    return ids.isValid()
        ? post.withTrace("00-" + ids.getTraceId() + "-" + ids.getSpanId() + "-01")
        : post;
  }

  private static Consumer<CallTransport.Result> ending(
      Span span, Consumer<CallTransport.Result> then) {
    return result -> {
      switch (result) {
        case CallTransport.Responded response -> {
          span.setAttribute("http.response.status_code", response.status());
          if (response.status() >= 400) {
            span.setStatus(StatusCode.ERROR);
          }
        }
        case CallTransport.Broken broken -> span.setStatus(StatusCode.ERROR, broken.why());
      }
      span.end();
      then.accept(result);
    };
  }

  private WorkflowContext contextOf(String workflow, String traceparent) {
    return WorkflowContext.of(cluster.get(), workflow, traceparent, ratio);
  }

  private static final class GivenOrRandomIds implements IdGenerator {
    @Override
    public String generateSpanId() {
      return GIVEN_IDS.isBound()
          ? GIVEN_IDS.get().getSpanId()
          : IdGenerator.random().generateSpanId();
    }

    @Override
    public String generateTraceId() {
      return GIVEN_IDS.get().getTraceId(); // Only a workflow's span can be without a parent.
    }
  }
}
