package dev.fermata.core.frontend;

import dev.fermata.core.home.pull.Offers;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.rpc.Outcome.Why;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.CallClaim;
import dev.fermata.core.schema.ClaimRecord;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.service.PulledServices;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.ViewRefresher;
import dev.fermata.core.worker.calls.LeasedCall;
import dev.fermata.core.worker.calls.Leasing;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Takes a worker's claim to its service's broker, and leases the calls that the broker chooses. */
public final class ClaimSender {
  public static final Duration MIN_LEASE = Duration.ofMillis(100);
  public static final Duration MAX_LEASE = Duration.ofDays(1);

  private static final int FORMAT_OF_ENDINGS = 12;

  /**
   * A worker's request for calls.
   *
   * @param id chosen by the worker, and the same for all tries of this claim
   * @param onlyEndings whether it takes only confirms and releases
   */
  public record Claim(
      String service,
      String id,
      int limit,
      long waitMillis,
      long leaseMillis,
      boolean onlyEndings) {
    public Claim(String service, String id, int limit, long waitMillis, long leaseMillis) {
      this(service, id, limit, waitMillis, leaseMillis, false);
    }

    public Claim {
      if (!Limits.isId(id)) {
        throw new IllegalArgumentException(Limits.RULE_FOR_IDS);
      } else if (limit < 1 || limit > PulledServices.MAX_CALLS_OF_A_CLAIM) {
        throw new IllegalArgumentException(
            "'limit' must be from 1 to %d.".formatted(PulledServices.MAX_CALLS_OF_A_CLAIM));
      } else if (leaseMillis < MIN_LEASE.toMillis() || leaseMillis > MAX_LEASE.toMillis()) {
        throw new IllegalArgumentException("'lease' must be from 100ms to 24h.");
      }
    }

    /** Turns a service's local name into its stored one. */
    public Claim in(Namespace namespace) {
      return new Claim(namespace.stored(service), id, limit, waitMillis, leaseMillis, onlyEndings);
    }
  }

  /** One try of a claim. */
  private final class Try {
    final ClientRequest<List<LeasedCall>> request;
    final CallClaim.Builder claim;
    final long waitEndsAtMillis;
    final BooleanSupplier isAbandoned;
    Loop.Timer waitTimer = () -> {};

    Try(ClientRequest<List<LeasedCall>> request, Claim asked, BooleanSupplier isAbandoned) {
      this.request = request;
      this.isAbandoned = isAbandoned;
      waitEndsAtMillis = loop.millis() + asked.waitMillis;
      claim =
          CallClaim.newBuilder()
              .setService(asked.service)
              .setId(asked.id)
              .setLimit(asked.limit)
              .setLeaseMillis(asked.leaseMillis)
              .setOnlyEndings(asked.onlyEndings)
              .setNode(router.self().getNode())
              .setAsker(loop.random().nextLong() | 1);
      request.atEnd(() -> waitTimer.cancel());
    }

    void begin() {
      var name = Namespace.localName(claim.getService());
      if (claim.getOnlyEndings() && !Formats.isOn(FORMAT_OF_ENDINGS, router.view())) {
        // A broker of the earlier release would give it any calls.
        waitTimer =
            loop.after(
                Math.max(0, waitEndsAtMillis - loop.millis()), () -> request.done(List.of()));
      } else if (PulledServices.isPulled(router.view(), claim.getService())) {
        askBroker();
      } else if (router.view().containsServices(claim.getService())) {
        request.refuse(
            Why.CONFLICT,
            "The calls of '%s' go to its address. Deploy with --service %1$s=pull to claim them."
                .formatted(name));
      } else {
        request.refuse(
            Why.NOT_FOUND,
            "There is no service '%s'. Deploy with --service %1$s=pull.".formatted(name));
      }
    }

    void askBroker() {
      long leftMillis = Math.max(0, waitEndsAtMillis - loop.millis());
      if (leftMillis > 0) {
        // A new leader would begin the wait anew.
        long overMillis = leftMillis + loop.timings().request().waitSlackMillis;
        waitTimer = loop.after(overMillis, this::askBroker);
      }
      request.ask(
          HomeRequest.newBuilder().setClaim(claim.setWaitMillis(leftMillis)),
          response -> onRecord(response.getClaimed()));
    }

    void onRecord(ClaimRecord record) {
      waitTimer.cancel();
      if (isAbandoned.getAsBoolean()) {
        // A once call would be lost with a worker that has gone while it waited.
        Offers.decline(router, claim.getService(), record.getCallsList());
        request.end(
            new Outcome.Unknown<>("The connection has closed, or its token is no longer valid."));
        return;
      }
      var leasing = new Leasing(router, loop, record, outcome -> onLeased(record, outcome));
      request.atEnd(leasing::cancel);
      leasing.ask();
    }

    /** The chosen calls may all have ended meanwhile. The claim then waits on, if it safely can. */
    void onLeased(ClaimRecord record, Outcome<List<LeasedCall>> outcome) {
      boolean gotNone = outcome instanceof Outcome.Done<List<LeasedCall>>(var it) && it.isEmpty();
      boolean mayWaitOn = record.getCallsCount() > 0 || loop.millis() < waitEndsAtMillis;
      if (gotNone && mayWaitOn && record.getAsker() == claim.getAsker()) {
        claim.setRound(record.getRound() + 1);
        askBroker();
      } else {
        request.end(outcome);
      }
    }
  }

  private final ClientService service;
  private final Router router;
  private final Loop loop;
  private final ViewRefresher refresher;

  ClaimSender(ClientService service, Router router, Loop loop, ViewRefresher refresher) {
    this.service = service;
    this.router = router;
    this.loop = loop;
    this.refresher = refresher;
  }

  /**
   * Answers with the calls that are leased to this claim, or with none once its wait is over.
   *
   * @param isAbandoned whether the worker's connection has closed, or it may no longer claim
   */
  public void send(
      Claim claim, BooleanSupplier isAbandoned, Consumer<Outcome<List<LeasedCall>>> then) {
    service.begin(
        claim.service,
        claim.waitMillis + loop.timings().request().timeoutMillis,
        then,
        request -> {
          var one = new Try(request, claim, isAbandoned);
          var begin = request.whileOpen(Try::begin);
          refresher.refreshUnless(
              PulledServices.isPulled(router.view(), claim.service), () -> begin.accept(one));
        });
  }
}
