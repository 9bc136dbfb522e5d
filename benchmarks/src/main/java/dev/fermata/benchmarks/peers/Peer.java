package dev.fermata.benchmarks.peers;

import dev.fermata.stubs.http.ApiPaths;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How to start, address and audit a system other than Fermata. */
interface Peer {
  /** Where it will take requests, over HTTP/2. */
  List<URI> urls();

  default ApiPaths apiPaths() {
    return ApiPaths.FERMATA;
  }

  /** Returns once it serves purchases that call these stubs. */
  void start(Servers servers, URI stubs) throws IOException;

  /** Whether its accounts must be filled first, or each has plenty from its first use. */
  default boolean needsStocking() {
    return false;
  }

  /** Each balance by its item or buyer, from its own store; empty if it has no store. */
  Optional<Map<String, Long>> balances() throws IOException;
}
