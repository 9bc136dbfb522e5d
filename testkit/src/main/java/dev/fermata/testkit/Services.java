package dev.fermata.testkit;

import dev.fermata.api.Operation;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.tuple.Namespace;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The outside world of a test: hands each call to its stub. */
final class Services implements CallTransport {
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, Stub<?, ?>> stubs = new HashMap<>();

  private final Map<String, CallTransport> endings = new HashMap<>();

  void add(Operation<?, ?> operation, Stub<?, ?> stub) {
    if (operation.options().endings().orElse(null)
        instanceof Operation.Endings(var confirm, var release)) {
      var prefix = "POST " + operation.service() + "/";
      endings.put(
          prefix + confirm,
          (post, then) -> ownerOf(post, stub).receiveEnding(Stub.Fate.CONFIRMED, post, then));
      endings.put(
          prefix + release,
          (post, then) -> ownerOf(post, stub).receiveEnding(Stub.Fate.RELEASED, post, then));
    }
    addresses.put(operation.service(), "http://" + operation.service() + ".test");
    stubs.put(
        operation.options().method() + " " + operation.service() + "/" + operation.name(), stub);
  }

  /** Operations may share their endings. */
  private Stub<?, ?> ownerOf(Post ending, Stub<?, ?> otherwise) {
    return stubs.values().stream()
        .filter(stub -> stub.hasReceived(ending.call()))
        .findAny()
        .orElse(otherwise);
  }

  Map<String, String> addresses() {
    return addresses;
  }

  @Override
  public void send(Post post, Consumer<Result> then) {
    var name = post.method() + " " + Namespace.localName(post.service()) + "/" + post.operation();
    var ending = endings.get(name);
    if (ending != null && !post.call().equals(post.idempotencyKey())) {
      ending.send(post, then);
      return;
    }
    if (stubs.values().stream().anyMatch(stub -> stub.receiveCancellation(post, then))) {
      return;
    }

    var stub = stubs.get(name);
    if (stub == null) {
      throw new AssertionError(
          Namespace.localName(post.workflow()) + " calls " + name + ", which has no stub.");
    }
    stub.receive(post, then);
  }
}
