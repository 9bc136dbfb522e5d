package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.TokenKeeper.Lender;
import dev.fermata.core.schema.BorrowToken;
import dev.fermata.core.schema.TokenLoan;
import dev.fermata.node.calls.OAuthClient.Sharing;
import dev.fermata.node.loop.LaneLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's access token for one OAuth client. It is fetched when a call needs it, and renewed once
 * half of its life has passed. It is only ever in memory. All lanes share it, since at some servers
 * a client's new token ends its last. If its line says {@code tokens=shared}, it is borrowed from
 * the cluster's keeper, if that has the same client.
 */
final class AccessTokens {
  private static final int UNAUTHORIZED = 401;
  private static final int MAX_WAITING = 100_000;

  private static final int MAX_SPARED = 10_000;

  /** The backoff after a failed fetch, which keeps many calls from flooding a failing server. */
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 1_000;

  /** That backoff doubles up to this while the server refuses, since it may lock the client out. */
  private static final long MAX_PAUSE_AFTER_REFUSAL_MILLIS = 30_000;

  /**
   * A longer {@code Retry-After} is cut to this, so that a wrong one cannot stop calls for good.
   */
  private static final long MAX_RETRY_AFTER_MILLIS = 3_600_000;

  /** Bounds how often retries can make a node fetch a token. */
  private static final long COUNTS_AS_NEW_MILLIS = 1_000;

  /** How long calls wait for a renewal that may end their token, before they use that anyway. */
  private static final long RENEWAL_MILLIS = 500;

  private record Waiter(LaneLoop lane, Consumer<String> granted, Consumer<String> failed) {}

  private final OAuthClient client;

  /** Any lane, since all have one clock. */
  private final Loop clock;

  private List<Waiter> waiting = new ArrayList<>();
  private @Nullable String token;
  private long expiresAt;
  private long nextFetchAt = Long.MIN_VALUE;
  private long newUntil = Long.MIN_VALUE;
  private boolean fetching;

  /** The backoff after the last fetch, which is 0 if that succeeded, and when it ends. */
  private long pauseMillis;

  private long pausedUntil = Long.MIN_VALUE;
  private long waitUntil = Long.MIN_VALUE;
  private String lastError = "";
  private String lastDropped = "";
  private long fetchedAt;

  /** Orders the nodes' tokens: the wall time of the fetch, but above that of the token before. */
  private long serial;

  /** The calls whose retry was rejected with a token that was not new, oldest first. */
  private final SequencedSet<String> spared = new LinkedHashSet<>();

  /** The last borrowed token that was not new when it was lent. */
  private String lastOldLoan = "";

  AccessTokens(OAuthClient client, Loop clock) {
    this.client = client;
    this.clock = clock;
  }

  /** Calls back with a token, or with the reason why there is none. No reason holds a secret. */
  synchronized void authorize(
      LaneLoop lane,
      Lender keeper,
      CallTransport server,
      Consumer<String> granted,
      Consumer<String> failed) {
    if (!fetching && clock.millis() >= nextFetchAt) {
      fetching = true;
      long askedAt = clock.millis();
      waitUntil = askedAt + RENEWAL_MILLIS;
      lane.after(RENEWAL_MILLIS, this::goOnWithOldToken);
      fetch(askedAt, keeper, server);
    }
    var usable = usableToken();
    if (usable != null) {
      granted.accept(usable);
    } else if (fetching && waiting.size() < MAX_WAITING) {
      waiting.add(new Waiter(lane, granted, failed));
    } else {
      failed.accept(fetching ? "too many calls wait for a token" : lastError);
    }
  }

  private void fetch(long askedAt, Lender keeper, CallTransport server) {
    Runnable askServer =
        () -> server.send(client.tokenRequest(), result -> onFetched(askedAt, result));
    if (client.sharing() != Sharing.SHARED) {
      askServer.run();
      return;
    }
    // A keeper that has been away would otherwise end the token that all others hold.
    Runnable askHolders = () -> borrow(askedAt, keeper, true, askServer);
    borrow(askedAt, keeper, false, askHolders);
  }

  private synchronized void borrow(
      long askedAt, Lender lender, boolean onlyIfHeld, Runnable otherwise) {
    var seal = new TokenSeal(client);
    lender.lend(
        BorrowToken.newBuilder()
            .setClient(seal.name())
            .setRejected(seal.nameOf(lastDropped))
            .setOnlyIfHeld(onlyIfHeld)
            .setLaterThan(serial)
            .build(),
        bytes -> seal.open(bytes).ifPresentOrElse(loan -> onBorrowed(askedAt, loan), otherwise));
  }

  /** Serves another node, as the keeper or as a holder. */
  synchronized void lend(
      BorrowToken request,
      LaneLoop lane,
      Lender others,
      CallTransport server,
      Consumer<ByteString> then) {
    var seal = new TokenSeal(client);
    if (!seal.name().equals(request.getClient())) {
      then.accept(ByteString.EMPTY);
      return;
    }
    if (token != null && seal.nameOf(token).equals(request.getRejected())) {
      drop();
    }
    if (request.getOnlyIfHeld()) {
      boolean isOfUse = serial > request.getLaterThan() && clock.millis() < expiresAt;
      var held = isOfUse && clock.millis() < nextFetchAt ? token : null;
      then.accept(held == null ? ByteString.EMPTY : seal.seal(loanOf(held)));
      return;
    }
    Lender holders =
        (asked, answer) ->
            (asked.getOnlyIfHeld() ? others : Lender.NONE)
                .lend(asked.toBuilder().setRejected(request.getRejected()).build(), answer);
    authorize(
        lane,
        holders,
        server,
        lent -> then.accept(seal.seal(loanOf(lent))),
        _ -> then.accept(ByteString.EMPTY));
  }

  /**
   * The borrower asks again by the time that this node renews the token. It stops using the token
   * soon after, since the renewal may end it.
   */
  private synchronized TokenLoan loanOf(String lent) {
    long now = clock.millis();
    long renewIn = Math.max(nextFetchAt, now) - now;
    return TokenLoan.newBuilder()
        .setToken(lent)
        .setOld(now - fetchedAt > COUNTS_AS_NEW_MILLIS)
        .setSerial(serial)
        .setRenewInMillis(renewIn)
        .setUsableMillis(Math.min(2 * renewIn, expiresAt - now))
        .build();
  }

  private @Nullable String usableToken() {
    long now = clock.millis();
    return now < expiresAt && !(fetching && now < waitUntil) ? token : null;
  }

  private synchronized void goOnWithOldToken() {
    var old = usableToken();
    if (old != null) {
      serveWaiters(old);
    }
  }

  /**
   * Passes a call's result on, and drops the token if the result is a 401. The call is not resent
   * here, because only its home may decide that.
   *
   * <p>A token that this node or the keeper had held may be as dead as a retry's last, but
   * replacing it unasked would end it for all. So a retry's 401 to it is no answer.
   *
   * @param isTrial what {@link #prepareRetry} has returned
   */
  void observe(
      String used,
      CallTransport.Post post,
      boolean isTrial,
      CallTransport.Result result,
      Consumer<CallTransport.Result> then) {
    if (!(result instanceof CallTransport.Responded response)
        || response.status() != UNAUTHORIZED) {
      then.accept(result);
      return;
    }
    dropIfCurrent(used);
    if (isTrial) {
      spare(post.call());
    }
    if (isTrial || (post.http().getNeedsNewToken() && isOldLoan(used))) {
      then.accept(new CallTransport.Broken("it got 401 for a token that was not new", true));
      return;
    }
    then.accept(
        new CallTransport.Responded(
            UNAUTHORIZED, response.body(), response.headers(), response.truncated(), true));
  }

  /**
   * For a call whose token was rejected, perhaps on another node. The retries of many calls share
   * one new token.
   *
   * @return whether the call first tries the token that is in use, which it does once at each node
   */
  synchronized boolean prepareRetry(String call) {
    boolean hasHadItsTrial = spared.remove(call);
    boolean isOld = clock.millis() >= newUntil;
    if (token != null && isOld && hasHadItsTrial) {
      drop();
    }
    return token != null && isOld;
  }

  private synchronized void spare(String call) {
    if (spared.add(call) && spared.size() > MAX_SPARED) {
      spared.removeFirst();
    }
  }

  private synchronized boolean isOldLoan(String used) {
    return used.equals(lastOldLoan);
  }

  private synchronized void dropIfCurrent(String used) {
    if (used.equals(token)) {
      drop();
    }
  }

  private void drop() {
    lastDropped = String.valueOf(token);
    token = null;
    nextFetchAt = pausedUntil;
    newUntil = clock.millis() + COUNTS_AS_NEW_MILLIS;
  }

  private synchronized void onFetched(long askedAt, CallTransport.Result result) {
    switch (TokenResponse.of(client, result, clock.wallMillis())) {
      case TokenResponse.Issued(var fresh, var lifeMillis) -> {
        serial = Math.max(serial + 1, clock.wallMillis());
        adopt(fresh, askedAt + lifeMillis / 2, askedAt + lifeMillis * 9 / 10, false);
      }
      case TokenResponse.Failed failure -> {
        fetching = false;
        lastError = failure.why();
        pauseMillis =
            failure.isRefusal()
                ? Math.clamp(
                    2 * pauseMillis, PAUSE_AFTER_FAILURE_MILLIS, MAX_PAUSE_AFTER_REFUSAL_MILLIS)
                : PAUSE_AFTER_FAILURE_MILLIS;
        long asked = Math.min(failure.retryAfterMillis(), MAX_RETRY_AFTER_MILLIS);
        pausedUntil = clock.millis() + Math.max(pauseMillis, asked);
        nextFetchAt = pausedUntil;
        serveWaiters(usableToken());
      }
    }
  }

  private synchronized void onBorrowed(long askedAt, TokenLoan loan) {
    serial = loan.getSerial();
    long usableUntil = askedAt + loan.getUsableMillis();
    adopt(
        loan.getToken(),
        Math.min(askedAt + loan.getRenewInMillis(), usableUntil),
        usableUntil,
        loan.getOld());
  }

  private void adopt(String fresh, long renewAt, long usableUntil, boolean isOldLoan) {
    fetching = false;
    pauseMillis = 0;
    token = fresh;
    fetchedAt = clock.millis();
    if (isOldLoan) {
      lastOldLoan = fresh;
    } else if (fresh.equals(lastOldLoan)) {
      lastOldLoan = ""; // The server has given the same token again.
    }
    nextFetchAt = renewAt;
    expiresAt = usableUntil;
    serveWaiters(fresh);
  }

  private void serveWaiters(@Nullable String given) {
    var error = lastError;
    for (var waiter : waiting) {
      waiter.lane.execute(
          given == null ? () -> waiter.failed.accept(error) : () -> waiter.granted.accept(given));
    }
    waiting = new ArrayList<>();
  }
}
