package dev.fermata.node.transport;

import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.View;
import java.net.ProtocolException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Who this node is, whom it talks to, and where they are. All lanes share it. */
public final class Directory {
  private static final int MOST_ADDRESSES = 100_000;

  private final String self;
  private final Address advertised;
  private final Map<String, String> addresses = new ConcurrentHashMap<>();
  private volatile String cluster = "";

  public Directory(String self, Address advertised) {
    this.self = self;
    this.advertised = advertised;
  }

  /** Until this is called, the node talks to nobody. */
  public void belongTo(String cluster) {
    this.cluster = cluster;
  }

  public void learn(View view) {
    view.getNodesList().forEach(node -> learn(node.getId(), node.getPeer()));
  }

  public void learn(String node, String address) {
    if (addresses.size() < MOST_ADDRESSES) {
      addresses.put(node, address);
    }
  }

  String self() {
    return self;
  }

  @Nullable Address find(String node) {
    var address = addresses.get(node);
    try {
      return address == null || cluster.isEmpty() ? null : Address.parse(address);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  Hello hello(String to, int lane, boolean bulk) {
    return Hello.newBuilder()
        .setCluster(cluster)
        .setFrom(self)
        .setTo(to)
        .setAddress(advertised.toString())
        .setLane(lane)
        .setBulk(bulk)
        .build();
  }

  /** Whether a stranger's hello can be judged yet. */
  boolean belongs() {
    return !cluster.isEmpty();
  }

  void admit(Hello hello) throws ProtocolException {
    if (!belongs() || !hello.getCluster().equals(cluster)) {
      throw new ProtocolException("it belongs to another cluster");
    }
    if (!hello.getTo().equals(self) || hello.getFrom().equals(self)) {
      throw new ProtocolException("it takes this node for another, or has the same id");
    }
    learn(hello.getFrom(), hello.getAddress());
  }
}
