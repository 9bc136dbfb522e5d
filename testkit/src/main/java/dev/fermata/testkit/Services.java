package dev.fermata.testkit;

import dev.fermata.api.Operation;
import dev.fermata.core.port.CallTransport;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The outside world of a test: hands each call to its stub. */
final class Services implements CallTransport {
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, Stub<?, ?>> stubs = new HashMap<>();

  void add(Operation<?, ?> operation, Stub<?, ?> stub) {
    addresses.put(operation.service(), "http://" + operation.service() + ".test");
    stubs.put(
        operation.options().method() + " " + operation.service() + "/" + operation.name(), stub);
  }

  Map<String, String> addresses() {
    return addresses;
  }

  @Override
  public void send(Post post, Consumer<Result> then) {
    if (stubs.values().stream().anyMatch(stub -> stub.receiveCancellation(post, then))) {
      return;
    }
    var name = post.method() + " " + post.service() + "/" + post.operation();
    var stub = stubs.get(name);
    if (stub == null) {
      throw new AssertionError(post.workflow() + " calls " + name + ", which has no stub.");
    }
    stub.receive(post, then);
  }
}
