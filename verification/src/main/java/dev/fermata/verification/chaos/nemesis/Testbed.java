package dev.fermata.verification.chaos.nemesis;

import dev.fermata.node.local.LocalCluster;
import dev.fermata.node.local.Member;
import dev.fermata.node.security.Authority;
import dev.fermata.verification.chaos.FaultSource.Context;
import dev.fermata.verification.driver.Await;
import dev.fermata.verification.driver.Layout;
import dev.fermata.verification.driver.Layout.Group;
import dev.fermata.verification.history.Event.LostMajority;
import dev.fermata.verification.history.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The cluster as the faults see it. Each fault begins on a healthy cluster, and undoes what it has
 * done.
 */
final class Testbed {
  private static final Duration ANSWER_TIME = Duration.ofSeconds(5);
  private static final Duration STEADY_FOR = Duration.ofMillis(700);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  final Context context;
  final LocalCluster cluster;
  final Firewall firewall;
  final SplittableRandom random;
  final int replicas;

  private final HttpClient http;
  private Layout calm;

  Testbed(Context context, SplittableRandom random) {
    this.context = context;
    this.cluster = context.rig().processes().cluster();
    this.firewall = new Firewall(cluster);
    this.random = random;
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    cluster.authority().map(Authority::trust).ifPresent(builder::sslContext);
    this.http = builder.build();
    this.calm = Layout.of(context.rig().driver());
    this.replicas = calm.shards().getFirst().replicas().size();
  }

  /** The layout from before the current fault. */
  Layout layout() {
    return calm;
  }

  List<String> nodes() {
    return cluster.members().stream().map(Member::id).toList();
  }

  List<String> nodesBut(List<String> some) {
    return nodes().stream().filter(node -> !some.contains(node)).toList();
  }

  DataFolder folder(String node) {
    return DataFolder.of(cluster.member(node));
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> shuffled(List<T> things) {
    var copy = new ArrayList<>(things);
    Collections.shuffle(copy, random);
    return copy;
  }

  /** Waits long enough for the cluster to notice a fault and act on it. */
  void waitForReaction() {
    Await.sleep(Duration.ofMillis(random.nextLong(2000, 4000)));
  }

  /**
   * Waits like {@link #waitForReaction}, and tells the checker which groups had no majority
   * meanwhile because these nodes were gone.
   */
  void waitWithout(List<String> gone) {
    waitWithout(gone, calm.groups());
  }

  void waitWithout(List<String> gone, List<Group> groups) {
    long from = context.rig().now();
    waitForReaction();
    long to = context.rig().now();
    var later = nodesBut(gone).stream().findFirst().flatMap(this::layoutSeenBy).orElse(calm);
    // A group that was changing its members may have had another majority than we think.
    if (members(later).equals(members(calm))) {
      groups.stream()
          .filter(
              group ->
                  2 * group.replicas().stream().filter(gone::contains).count()
                      >= group.replicas().size())
          .forEach(group -> context.rig().driver().record(new LostMajority(group.id(), from, to)));
    }
  }

  /** Waits until every node is ready, every group is led, and no replica is on the move. */
  void awaitCalm() {
    require("the cluster to recover", this::isCalm);
  }

  boolean isCalm() {
    var before = Layout.of(context.rig().driver());
    Await.sleep(STEADY_FOR);
    calm = Layout.of(context.rig().driver());
    return calm.isLedWithout(List.of())
        && calm.shards().stream().allMatch(shard -> shard.replicas().size() == replicas)
        && members(calm).equals(members(before))
        && nodes().stream().allMatch(this::isReady);
  }

  void require(String what, BooleanSupplier condition) {
    var _ = await(what, () -> Optional.of(true).filter(_ -> condition.getAsBoolean()));
  }

  <T> T await(String what, Supplier<Optional<T>> look) {
    Supplier<Optional<T>> withPause =
        () -> {
          Await.sleep(POLL_INTERVAL);
          return look.get();
        };
    try {
      return Await.poll(what, withPause, Optional::isPresent).orElseThrow();
    } catch (IllegalStateException e) {
      throw new IllegalStateException(e.getMessage() + "\n" + Diagnosis.of(this), e);
    }
  }

  boolean isLive(String node) {
    return ask(node, "GET", "/health/live").isPresent();
  }

  boolean isReady(String node) {
    return ask(node, "GET", "/health/ready").isPresent();
  }

  Optional<Layout> layoutSeenBy(String node) {
    return ask(node, "GET", "/v1/cluster").map(Json::parse).map(Layout::of);
  }

  /** The body of one node's answer, if that is a 200. */
  Optional<String> ask(String node, String method, String path) {
    return ask(node, method, path, "");
  }

  Optional<String> ask(String node, String method, String path, String body) {
    return send(node, method, path, body)
        .filter(answer -> answer.statusCode() == 200)
        .map(HttpResponse::body);
  }

  /** Like {@link #ask}, for an operator's change. It first gets a stamp from the same node. */
  Optional<String> change(String node, String method, String path, String body) {
    return ask(node, "POST", "/v1/stamps")
        .map(answer -> Json.parse(answer).path("stamp").asText())
        .flatMap(stamp -> ask(node, method, path + "?stamp=" + stamp, body));
  }

  /** One node's answer, if it gives any. */
  Optional<HttpResponse<String>> send(String node, String method, String path, String body) {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.member(node).http() + path))
            .method(
                method,
                body.isEmpty()
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body))
            .timeout(ANSWER_TIME);
    var token = context.rig().credentials().token();
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  static String name(Group group) {
    return group.id() == LostMajority.CONTROL_GROUP ? "the control group" : "shard " + group.id();
  }

  private static List<Set<String>> members(Layout layout) {
    return layout.groups().stream().map(group -> Set.copyOf(group.replicas())).toList();
  }
}
