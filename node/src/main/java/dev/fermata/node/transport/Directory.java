package dev.fermata.node.transport;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.fermata.core.port.Formats;
import dev.fermata.core.schema.Hello;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import java.net.ProtocolException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** This node's identity and its peers' addresses, and the checks on a hello. All lanes share it. */
public final class Directory {
  /** Its updates may be mixed, so that they can be rolled out a node at a time. */
  private static final int JDK = Runtime.version().feature();

  private static final int MAX_ADDRESSES = 100_000;

  private final String self;
  private final Address advertised;
  private final Map<String, String> addresses = new ConcurrentHashMap<>();

  /** The address in each node's latest hello. */
  private final Map<String, String> announced = new ConcurrentHashMap<>();

  private volatile String cluster = "";

  /** The address of each node that is up, by the view. */
  private volatile Map<String, String> upAt = Map.of();

  private volatile BooleanSupplier viewIsCurrent = () -> false;

  public Directory(String self, Address advertised) {
    this.self = self;
    this.advertised = advertised;
  }

  /** Whether a name is an address, as a seed's is, rather than a node id. Ids have no colon. */
  static boolean isAddress(String name) {
    return name.indexOf(':') >= 0;
  }

  public void learn(View view) {
    view.getNodesList().forEach(node -> addresses.put(node.getId(), node.getPeer()));
    upAt =
        view.getNodesList().stream()
            .filter(NodeInfo::getUp)
            .collect(toUnmodifiableMap(NodeInfo::getId, NodeInfo::getPeer, (first, _) -> first));
    cluster = view.getCluster();
  }

  /**
   * Sets the condition under which twins (see {@link #isTwin}) are refused. A view that cannot
   * change must not refuse any, since the control group may be waiting for a node that has moved.
   */
  public void trustViewWhile(BooleanSupplier isCurrent) {
    viewIsCurrent = isCurrent;
  }

  /**
   * Whether the sender of this hello has the id of a node that is up at another address. Accepting
   * it would be safe, but the two would keep taking each other's connections and replicas.
   */
  boolean isTwin(Hello hello) {
    var incumbent = upAt.get(hello.getFrom());
    return incumbent != null
        && !incumbent.equals(hello.getAddress())
        && cluster.equals(hello.getCluster())
        && viewIsCurrent.getAsBoolean();
  }

  String self() {
    return self;
  }

  /** Returns the cluster's id, which is empty until this node has joined one. */
  String cluster() {
    return cluster;
  }

  @Nullable Address find(String name) {
    return parse(isAddress(name) ? name : addresses.get(name));
  }

  /**
   * The address to try next. While the view cannot change, it may have an old address for a node
   * that the control group is waiting for. A hello may be out of date too, so both get their turn.
   */
  @Nullable Address chooseToDial(String name) {
    var heard = announced.get(name);
    boolean tryHeard =
        heard != null && !viewIsCurrent.getAsBoolean() && ThreadLocalRandom.current().nextBoolean();
    return tryHeard ? parse(heard) : find(name);
  }

  private static @Nullable Address parse(@Nullable String address) {
    try {
      return address == null ? null : Address.parse(address);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  Hello hello(String to, int lane, boolean bulk) {
    return Hello.newBuilder()
        .setJdk(JDK)
        .setOldestFormat(Formats.OLDEST)
        .setNewestFormat(Formats.NEWEST)
        .setCluster(cluster)
        .setFrom(self)
        .setTo(to)
        .setAddress(advertised.toString())
        .setLane(lane)
        .setBulk(bulk)
        .build();
  }

  /**
   * Checks a hello, and returns the name under which its sender is known. That is normally its id.
   * A twin, or a node of another cluster, is known by its address, so that it can be told of its
   * mistake and is never confused with the member that has the same id.
   */
  String admit(Hello hello) throws ProtocolException {
    var from = hello.getFrom();
    if (from.isEmpty() || isAddress(from) || !isAddress(hello.getAddress())) {
      throw new ProtocolException("it does not say who and where it is");
    }
    if (!isAddress(hello.getTo()) && !hello.getTo().equals(self)) {
      throw new ProtocolException("it takes this node for another");
    }
    boolean foreign =
        !cluster.isEmpty() && !hello.getCluster().isEmpty() && !hello.getCluster().equals(cluster);
    if (foreign) {
      return hello.getAddress();
    }
    if (Formats.named(hello.getNewestFormat()) < Formats.OLDEST) {
      throw new ProtocolException(whyNotAPeer("an earlier"));
    }
    if (hello.getOldestFormat() > Formats.NEWEST) {
      throw new ProtocolException(whyNotAPeer("a later"));
    }
    if (hello.getJdk() != JDK) {
      throw new ProtocolException(
          "it runs on JDK %d and this node on JDK %d, so a workflow might not replay alike on both. Stop all nodes, and start them all on one JDK"
              .formatted(hello.getJdk(), JDK));
    }
    if (from.equals(self) && !hello.getAddress().equals(advertised.toString())) {
      throw new ProtocolException("it has the same id as this node");
    }
    if (isTwin(hello)) {
      return hello.getAddress();
    }
    if (addresses.size() < MAX_ADDRESSES) {
      addresses.putIfAbsent(from, hello.getAddress());
      announced.put(from, hello.getAddress());
    }
    return from;
  }

  static String whyNotAPeer(String earlierOrLater) {
    return "it runs %s release of Fermata, which cannot share a cluster with this one. Stop all nodes, and start them all with the later release"
        .formatted(earlierOrLater);
  }

  /** Whether the sender is another node of this cluster. Any other sender may only gossip. */
  boolean isClusterPeer(Hello hello) {
    // A node connects to itself only as a seed, and packets in its own name are not validated.
    return !cluster.isEmpty()
        && cluster.equals(hello.getCluster())
        && !self.equals(hello.getFrom());
  }
}
