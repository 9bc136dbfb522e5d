package dev.fermata.node.tracing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The identity of a workflow's span. It is a hash of what every node knows of the workflow, so all
 * nodes agree on it, across failovers too, and nothing more is stored or sent.
 *
 * @param submitter the span that started the workflow. Invalid if there was none
 */
record WorkflowContext(SpanContext submitter, SpanContext own) {
  /**
   * @param traceparent the submitter's, or empty
   * @param ratio the share of the workflows without one that are sampled
   */
  static WorkflowContext of(String cluster, String workflow, String traceparent, double ratio) {
    var hash = sha256(cluster + "\n" + traceparent + "\n" + workflow);
    var submitter = parse(traceparent);
    var newTrace = TraceId.fromLongs(hash.getLong(), hash.getLong());
    var spanId = SpanId.fromLong(hash.getLong());
    double draw = (hash.getLong() >>> 11) * 0x1p-53;
    boolean sampled = submitter.isValid() ? submitter.isSampled() : draw < ratio;
    return new WorkflowContext(
        submitter,
        SpanContext.create(
            submitter.isValid() ? submitter.getTraceId() : newTrace,
            spanId,
            sampled ? TraceFlags.getSampled() : TraceFlags.getDefault(),
            TraceState.getDefault()));
  }

  Context asParent() {
    return Context.root().with(Span.wrap(own));
  }

  Context parent() {
    return Context.root().with(Span.wrap(submitter));
  }

  /** Parses a {@code traceparent} header, whose form the gateway has checked. */
  private static SpanContext parse(String traceparent) {
    var parts = traceparent.split("-", -1);
    return parts.length != 4
        ? SpanContext.getInvalid()
        : SpanContext.createFromRemoteParent(
            parts[1], parts[2], TraceFlags.fromHex(parts[3], 0), TraceState.getDefault());
  }

  private static ByteBuffer sha256(String text) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
