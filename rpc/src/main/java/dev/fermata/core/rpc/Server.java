package dev.fermata.core.rpc;

import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import java.util.function.Consumer;

/** A group's leader, as the router sees it. */
public interface Server {
  /**
   * Answers a request, now or later, at most once. A server that stops leading just drops what it
   * has not answered, and the router redirects those requests.
   */
  void serve(Request request, Consumer<Response> reply);

  /** Whether what its responses show must wait for the archive before it leaves the cluster. */
  default boolean holdsOutput() {
    return false;
  }
}
