package dev.fermata.node.objects;

import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Gives up the connection on which a write was refused. A service that has not read the request's
 * body may close it without saying so, as MinIO does, and the next request would fail there.
 */
final class CloseAfterRefusal implements ExecutionInterceptor {
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    if (context.httpResponse().statusCode() == S3Store.PRECONDITION_FAILED
        && context.responseBody().orElse(null) instanceof Abortable body) {
      body.abort();
      return Optional.of(InputStream.nullInputStream());
    }
    return context.responseBody();
  }
}
