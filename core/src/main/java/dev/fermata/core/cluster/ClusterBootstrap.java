package dev.fermata.core.cluster;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;

import dev.fermata.core.control.AutoSplitter;
import dev.fermata.core.control.InitialView;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.RestoredPositions;
import dev.fermata.core.rpc.ShardMap;
import dev.fermata.core.schema.Gossip;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Origin;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bootstraps a cluster, or finds that the nodes are in one already.
 *
 * <ol>
 *   <li>Every listed node must say that it is blank. If any has a view, that is the cluster.
 *   <li>If they have a token store, it is marked: see {@link SharedStoreCheck}.
 *   <li>The initial view names the start of each process that said so. No other process may
 *       bootstrap a group.
 *   <li>The initial view goes only to the node with the lowest id, which keeps the first that it
 *       gets. That decides a race between two bootstraps.
 *   <li>The view that this node has kept goes to all the others.
 * </ol>
 *
 * <p>Invariant: of two bootstraps of the same nodes, at most one takes effect.
 */
final class ClusterBootstrap {
  private static final int ROUNDS_OF_SPREADING = 30;

  private final AdminJobs jobs;
  private final List<String> addresses;
  private final int shards;
  private final boolean splitsByItself;
  private final int replicas;
  private final @Nullable Origin origin;
  private final boolean requiresTokenStore;
  private final AdminJobs.Job<Outcome<String>> job;
  private final Map<String, Gossip> answers = new HashMap<>();
  private @Nullable SharedStoreCheck storeCheck;
  private View initialView = View.getDefaultInstance();
  private String newId = "";
  private String firstNode = "";
  private View clusterView;
  private int roundsSpread;

  ClusterBootstrap(AdminJobs jobs, Founding asked, Consumer<Outcome<String>> then) {
    this.jobs = jobs;
    this.addresses = asked.peers().stream().distinct().toList();
    this.shards = requireNonNullElse(asked.shards(), AutoSplitter.INITIAL_SHARDS);
    this.splitsByItself = asked.shards() == null;
    this.replicas = asked.replicas();
    this.origin = asked.origin();
    this.requiresTokenStore = asked.requiresTokenStore();
    this.clusterView = jobs.nodeState.view();
    this.job = jobs.begin(jobs.router.timings().request().bootstrapTimeoutMillis, this::late, then);
  }

  void start() {
    job.listen((_, packet) -> onAnswer(packet.getGossip()));
    job.repeat(jobs.router.timings().request().adminRoundMillis, this::round);
  }

  private Outcome<String> late() {
    if (storeCheck != null && !storeCheck.awaited().isEmpty()) {
      return new Outcome.Unknown<>(
          "%s did not hear from the token store in time. Check it, and ask again."
              .formatted(storeCheck.awaited()));
    }
    var silent = addresses.stream().filter(address -> !answers.containsKey(address)).toList();
    return new Outcome.Unknown<>(
        "a new cluster needs every listed node, and %s did not answer. Start them and ask again."
            .formatted(silent.isEmpty() ? List.of(firstNode) : silent));
  }

  private void onAnswer(Gossip answer) {
    answers.put(answer.getAskedAs(), answer);
    if (storeCheck != null) {
      storeCheck.onAnswer(answer);
    }
    if (!Views.isBootstrapped(clusterView)) {
      // A node in a cluster leaves out its view only if this one had a view when it asked.
      clusterView = answer.hasView() ? answer.getView() : jobs.nodeState.view();
    }
  }

  private void round() {
    if (Views.isBootstrapped(clusterView)) {
      spread();
    } else if (Views.isBootstrapped(initialView)) {
      send(firstNode, initialView);
    } else if (answers.size() == addresses.size()) {
      proposeInitialView();
    } else {
      addresses.stream()
          .filter(address -> !answers.containsKey(address))
          .forEach(address -> send(address, View.getDefaultInstance()));
    }
  }

  private void proposeInitialView() {
    var initialNodes =
        addresses.stream()
            .map(answers::get)
            .sorted(comparing(answer -> answer.getSender().getId()))
            .toList();
    var nodes = initialNodes.stream().map(ClusterBootstrap::initialNode).toList();
    long stores = nodes.stream().filter(NodeInfo::getStorage).count();
    var withData =
        initialNodes.stream().filter(Gossip::getLostView).map(Gossip::getAskedAs).toList();
    if (!withData.isEmpty()) {
      refuse(
          Why.CONFLICT,
          ("%s have replicas on disk, but their record of the cluster (node/node) is missing or"
                  + " damaged. Nothing was changed. Give them a seed in that cluster. If none is left,"
                  + " move their data folders away, and restore a backup.")
              .formatted(withData));
    } else if (nodes.stream().map(NodeInfo::getId).distinct().count() < nodes.size()) {
      refuse(Why.INVALID, "two of the listed addresses answer with the same node id");
    } else if (stores < replicas) {
      refuse(
          Why.INVALID,
          "%d replicas need as many nodes with storage, not %d".formatted(replicas, stores));
    } else if (replicas == 1 && nodes.size() > 1) {
      refuse(
          Why.INVALID,
          "one replica is for a cluster of one node. Use three replicas on three or more nodes");
    } else if (isTokenStoreReady(initialNodes)) {
      initialView = InitialView.of(newId(), nodes, shards, replicas);
      if (splitsByItself) {
        var policy = AutoSplitter.forFounders(AutoSplitter.DEFAULT, nodes);
        initialView = initialView.toBuilder().setAutoSplit(policy).build();
      }
      if (origin != null) {
        var offset = RestoredPositions.newOffset(origin.getPosition(), jobs.loop.random());
        initialView =
            initialView.toBuilder()
                .setOrigin(origin)
                .setTermOffset(offset.getTerm())
                .setCounterOffset(offset.getCounter())
                .setRestoring(true)
                .setInitialShards(Math.min(origin.getInitialShards(), shards))
                .build();
      } else {
        var offset = RestoredPositions.firstOffset(HexFormat.fromHexDigitsToLong(newId()));
        initialView =
            initialView.toBuilder()
                .setTermOffset(offset.getTerm())
                .setCounterOffset(offset.getCounter())
                .build();
      }
      firstNode = initialNodes.getFirst().getAskedAs();
      send(firstNode, initialView);
    }
  }

  /** The id that this bootstrap would give the cluster. */
  private String newId() {
    if (newId.isEmpty()) {
      newId = HexFormat.of().toHexDigits(jobs.loop.random().nextLong());
    }
    return newId;
  }

  /** Takes the next step with the nodes' token store, or refuses their set-up. */
  private boolean isTokenStoreReady(List<Gossip> nodes) {
    var with = addressesOf(nodes, NodeInfo::getTokenStore);
    var without = addressesOf(nodes, node -> node.getStorage() && !node.getTokenStore());
    if (!with.isEmpty() && !without.isEmpty()) {
      refuse(
          Why.INVALID,
          "%s have a token store, and %s have none. Start all with the same --token-store"
              .formatted(with, without));
      return false;
    }
    if (with.isEmpty() && requiresTokenStore && nodes.size() > 1) {
      refuse(
          Why.INVALID,
          "these nodes have no token store. Start each with --token-store URL, which names a bucket or a shared folder apart from their data. With 'init --no-token-store' the cluster does without, and then waits for an operator after a power cut");
      return false;
    }
    var check = storeCheck == null ? new SharedStoreCheck(with) : storeCheck;
    storeCheck = check;
    var objection = check.objection();
    if (objection.isPresent()) {
      refuse(Why.INVALID, objection.get());
      return false;
    }
    for (var address : check.awaited()) {
      var question = question(address, View.getDefaultInstance()).toBuilder();
      question.getGossipBuilder().setTokenStore(check.request(newId()));
      send(address, question.build());
    }
    return check.awaited().isEmpty();
  }

  private static List<String> addressesOf(List<Gossip> nodes, Predicate<NodeInfo> wanted) {
    return nodes.stream()
        .filter(it -> wanted.test(it.getSender()))
        .map(Gossip::getAskedAs)
        .toList();
  }

  private static NodeInfo initialNode(Gossip answer) {
    return answer.getSender().toBuilder().setBootstrapStart(answer.getStart()).build();
  }

  private void spread() {
    if (origin != null && !origin.equals(clusterView.getOrigin())) {
      refuse(
          Why.CONFLICT,
          "these nodes are in cluster %s, which is not from this backup. A restore needs blank ones."
              .formatted(clusterView.getCluster()));
      return;
    }
    if ((Groups.shardCount(clusterView) != shards && ShardMap.of(clusterView).initial() != shards)
        || clusterView.getReplicasPerShard() != replicas) {
      refuse(
          Why.CONFLICT,
          "cluster %s exists already, with %d shards of %d replicas"
              .formatted(
                  clusterView.getCluster(),
                  Groups.shardCount(clusterView),
                  clusterView.getReplicasPerShard()));
      return;
    }
    var foreign = addresses.stream().filter(this::isInAnotherCluster).toList();
    if (!foreign.isEmpty()) {
      refuse(Why.CONFLICT, foreign + " are in another cluster than " + clusterView.getCluster());
      return;
    }
    var lacking = addresses.stream().filter(address -> !hasJoined(address)).toList();
    // Nodes that stay silent will get the view from their seeds.
    if (lacking.isEmpty() || ++roundsSpread > ROUNDS_OF_SPREADING) {
      job.end(new Outcome.Done<>(clusterView.getCluster()));
    } else {
      lacking.forEach(address -> send(address, clusterView));
    }
  }

  private boolean hasJoined(String address) {
    return !clusterAt(address).isEmpty();
  }

  private boolean isInAnotherCluster(String address) {
    return hasJoined(address) && !clusterAt(address).equals(clusterView.getCluster());
  }

  private String clusterAt(String address) {
    return answers.getOrDefault(address, Gossip.getDefaultInstance()).getCluster();
  }

  private void send(String address, View offered) {
    send(address, question(address, offered));
  }

  private Packet question(String address, View offered) {
    return GossipWriter.ask(jobs.nodeState, address, jobs.lane, job.id, offered);
  }

  private void send(String address, Packet packet) {
    var self = jobs.nodeState.settings().self();
    jobs.router.send(address.equals(self.getPeer()) ? self.getId() : address, packet);
  }

  private void refuse(Why why, String detail) {
    job.end(new Outcome.Refused<>(why, detail));
  }
}
