package dev.fermata.verification.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.frontend.ClientService;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.CallRate;
import dev.fermata.core.schema.Status;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.Scheduler;
import dev.fermata.memory.SoloCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * One node that runs the {@link SurgeShop} in virtual time, with clients that offer starts at a
 * steady rate and do not repeat refused ones.
 */
final class Surge {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  /** A start that has had its response. */
  record Offer(String id, long atMillis, long waitMillis, Outcome<Status> outcome) {
    boolean isAccepted() {
      return outcome instanceof Outcome.Done;
    }
  }

  /** The bank and the shop. They get each request, and a way to respond with a status. */
  BiConsumer<CallTransport.Post, IntConsumer> services = (_, respond) -> respond.accept(200);

  final SoloCluster cluster;
  final Scheduler scheduler;
  private final List<Offer> offers = new ArrayList<>();
  private int offered;

  private Surge(Map<String, Integer> limits, Map<String, CallRate> rates) {
    this("http://bank", limits, rates);
  }

  private Surge(String bank, Map<String, Integer> limits, Map<String, CallRate> rates) {
    cluster = new SoloCluster(1, 1, _ -> this::serve);
    scheduler = cluster.scheduler();
    var urls = Map.of("bank", bank, "shop", "http://shop");
    var settings = new ServiceSettings(urls, limits, rates, Set.of());
    var jar = Program.pack(List.of(SurgeShop.class));
    cluster.<Admin.Deployed>done(then -> cluster.lane().admin().deploy(jar, settings, then));
    scheduler.runFor(10_000);
  }

  static Surge unlimited() {
    return new Surge(Map.of(), Map.of());
  }

  static Surge withPulledBank() {
    return new Surge("pull", Map.of(), Map.of());
  }

  static Surge withBankLimit(int limit) {
    return new Surge(Map.of("bank", limit), Map.of());
  }

  static Surge withBankRate(String rate) {
    return new Surge(Map.of(), Map.of("bank", ServiceLimits.parseRate(rate)));
  }

  static ByteString order(int timeoutSeconds) {
    return ByteString.copyFromUtf8("{\"seconds\":" + timeoutSeconds + "}");
  }

  ClientService clients() {
    return cluster.lane().clientService();
  }

  /** Offers so many starts, spread evenly over that time, and lets the time pass. */
  void offer(int count, long millis, String type, ByteString input) {
    for (int i = 0; i < count; i++) {
      scheduler.after(i * millis / count, () -> offerOne(type, input));
    }
    scheduler.runFor(millis);
  }

  /** Waits for the outstanding responses. */
  List<Offer> offersSince(long millis) {
    assertThat(scheduler.runUntil(() -> offers.size() == offered, 60_000)).isTrue();
    return offers.stream().filter(it -> it.atMillis >= millis).toList();
  }

  /** Waits for those that were accepted to end. At most one in fifty may have timed out. */
  void assertThatFewTimeOut(List<Offer> some) {
    var endings =
        some.stream().filter(Offer::isAccepted).map(it -> ended(it.id).getEnding()).toList();
    var reasons =
        endings.stream().filter(it -> !it.getCommitted()).map(it -> it.getReason()).toList();
    assertThat(endings.size()).as("workflows that were accepted").isGreaterThan(20);
    assertThat(Set.copyOf(reasons)).isSubsetOf("TIMED_OUT");
    assertThat(reasons.size())
        .as("of %d accepted workflows, those that timed out", endings.size())
        .isLessThanOrEqualTo(endings.size() / 50);
  }

  Status ended(String id) {
    Status status = cluster.done(then -> clients().status(id, 100_000, then));
    assertThat(status.hasEnding()).as("%s has ended", id).isTrue();
    return status;
  }

  /** Responds with 202, and posts the answer after that time. */
  void postLater(CallTransport.Post post, IntConsumer respond, long millis) {
    respond.accept(202);
    scheduler.after(millis, () -> clients().reply(post.replyToken(), 200, EMPTY, _ -> {}));
  }

  private void offerOne(String type, ByteString input) {
    var id = "w" + offered++;
    long at = scheduler.millis();
    clients()
        .start(
            id, type, input, "", it -> offers.add(new Offer(id, at, scheduler.millis() - at, it)));
  }

  /** As a real transport does, this gives a request up at its timeout. */
  private void serve(CallTransport.Post post, Consumer<CallTransport.Result> then) {
    var over = new AtomicBoolean();
    Consumer<CallTransport.Result> end =
        result -> {
          if (!over.getAndSet(true)) {
            then.accept(result);
          }
        };
    if (post.timeoutMillis() > 0) {
      scheduler.after(post.timeoutMillis(), () -> end.accept(new CallTransport.Broken("timeout")));
    }
    IntConsumer respond =
        status -> scheduler.after(1, () -> end.accept(new CallTransport.Responded(status, EMPTY)));
    services.accept(post, respond);
  }
}
