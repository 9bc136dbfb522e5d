package dev.fermata.node.calls;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.port.Loop;
import dev.fermata.core.rpc.TokenKeeper.Lender;
import dev.fermata.core.schema.BorrowToken;
import dev.fermata.core.tuple.Json;
import dev.fermata.node.loop.LaneLoop;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's access token for one OAuth client. It is fetched when a call needs it, and renewed once
 * half of its life has passed. It is only ever in memory. All lanes share it, since at some servers
 * a client's new token ends its last. For that reason it is borrowed from the cluster's keeper, if
 * that has the same client.
 */
final class AccessTokens {
  private static final int UNAUTHORIZED = 401;
  private static final int MAX_WAITING = 100_000;

  /** The lifetime to assume when the token response has no {@code expires_in}. */
  private static final long DEFAULT_LIFE_SECONDS = 300;

  /** A lent token's lifetime. Whole seconds would let it be used after the keeper's renewal. */
  private static final String LENT_MILLIS = "fermata_lent_millis";

  /** Whether the keeper has had the token for longer than it counts as new. */
  private static final String LENT_AS_OLD = "fermata_lent_as_old";

  private static final String LENT_SERIAL = "fermata_lent_serial";

  private static final int MAX_SPARED = 10_000;

  private static final long MAX_LIFE_SECONDS = 86_400;

  /** The backoff after a failed fetch, which keeps many calls from flooding a failing server. */
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 1_000;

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
  private long waitUntil = Long.MIN_VALUE;
  private String lastError = "";
  private String lastDropped = "";
  private boolean isBorrowed;
  private long fetchedAt;

  /** Orders the nodes' tokens: the wall time of the fetch, but above that of the token before. */
  private long serial;

  /** The calls whose retry was rejected with a token that was not new, oldest first. */
  private final SequencedSet<String> spared = new LinkedHashSet<>();

  /** The last borrowed token that was old, or that came before any borrowed one had worked. */
  private String lastDoubtful = "";

  /** A server may bind a token to the address that has asked for it. */
  private boolean mayBorrow = true;

  private boolean borrowingHasWorked;
  private boolean borrowingHasFailed;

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
        () -> server.send(client.tokenRequest(), result -> onFetched(askedAt, result, false));
    if (!mayBorrow) {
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
        bytes ->
            seal.open(bytes)
                .ifPresentOrElse(
                    body -> onFetched(askedAt, new CallTransport.Responded(200, body), true),
                    otherwise));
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
      boolean isOfUse = !mayBeBound() && serial > request.getLaterThan();
      var held = isOfUse && clock.millis() < nextFetchAt ? token : null;
      then.accept(held == null ? ByteString.EMPTY : seal.seal(responseWith(held)));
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
        lent -> then.accept(seal.seal(responseWith(lent))),
        _ -> then.accept(ByteString.EMPTY));
  }

  /** Its lifetime makes the borrower ask again by the time that this node renews the token. */
  private synchronized ByteString responseWith(String lent) {
    long now = clock.millis();
    long millis = 2 * (Math.max(nextFetchAt, now) - now);
    var fields =
        Map.<String, Json>of(
            "access_token",
            new Json.Text(lent),
            LENT_AS_OLD,
            now - fetchedAt > COUNTS_AS_NEW_MILLIS ? Json.Literal.TRUE : Json.Literal.FALSE,
            LENT_SERIAL,
            new Json.Decimal(BigDecimal.valueOf(serial)),
            LENT_MILLIS,
            new Json.Decimal(BigDecimal.valueOf(millis)));
    return new Json.Fields(new TreeMap<>(fields)).canonical();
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
      noteAcceptance(result);
      then.accept(result);
      return;
    }
    dropIfCurrent(used);
    if (isTrial) {
      spare(post.call());
    }
    if (isTrial || (post.http().getNeedsNewToken() && isDoubtful(used))) {
      then.accept(new CallTransport.Broken("it got 401 for an old or a borrowed token", true));
      return;
    }
    then.accept(
        new CallTransport.Responded(
            UNAUTHORIZED, response.body(), response.headers(), response.truncated(), true));
  }

  /**
   * For a call whose token was rejected, perhaps on another node. The retries of many calls share
   * one new token. That is this node's own, if the service has rejected all that it has borrowed.
   *
   * @return whether the call first tries the token that is in use, which it does once at each node
   */
  synchronized boolean prepareRetry(String call) {
    mayBorrow &= !mayBeBound();
    boolean hasHadItsTrial = spared.remove(call);
    boolean isOld = clock.millis() >= newUntil;
    if (token != null && ((isOld && hasHadItsTrial) || (mayBeBound() && isBorrowed))) {
      drop();
    }
    return token != null && isOld;
  }

  private boolean mayBeBound() {
    return borrowingHasFailed && !borrowingHasWorked;
  }

  private synchronized void spare(String call) {
    if (spared.add(call) && spared.size() > MAX_SPARED) {
      spared.removeFirst();
    }
  }

  private synchronized boolean isDoubtful(String used) {
    return used.equals(lastDoubtful);
  }

  private synchronized void dropIfCurrent(String used) {
    if (used.equals(token)) {
      mayBorrow = !isBorrowed || borrowingHasWorked;
      borrowingHasFailed |= isBorrowed;
      drop();
    }
  }

  private synchronized void noteAcceptance(CallTransport.Result result) {
    borrowingHasWorked |=
        isBorrowed
            && result instanceof CallTransport.Responded response
            && response.status() / 100 == 2;
  }

  private void drop() {
    lastDropped = String.valueOf(token);
    token = null;
    nextFetchAt = Long.MIN_VALUE;
    newUntil = clock.millis() + COUNTS_AS_NEW_MILLIS;
  }

  private synchronized void onFetched(long askedAt, CallTransport.Result result, boolean borrowed) {
    fetching = false;
    var fresh = result instanceof CallTransport.Responded response ? read(askedAt, response) : null;
    if (result instanceof CallTransport.Broken broken) {
      lastError = client + ": " + broken.why();
    }
    if (fresh == null) {
      nextFetchAt = clock.millis() + PAUSE_AFTER_FAILURE_MILLIS;
    } else {
      isBorrowed = borrowed;
      if (borrowed && !borrowingHasWorked) {
        lastDoubtful = fresh;
      }
    }
    serveWaiters(fresh != null ? fresh : usableToken());
  }

  private void serveWaiters(@Nullable String given) {
    var error = lastError;
    for (var waiter : waiting) {
      waiter.lane.execute(
          given == null ? () -> waiter.failed.accept(error) : () -> waiter.granted.accept(given));
    }
    waiting = new ArrayList<>();
  }

  private @Nullable String read(long askedAt, CallTransport.Responded response) {
    var json = parse(response);
    if (response.status() / 100 != 2
        || !(json.at(List.of("access_token")) instanceof Json.Text(var text))
        || !text.matches("[!-~]{1,16384}")) {
      // Only the standard's error code is repeated, since the rest of the body may be anything.
      var code =
          json.at(List.of("error")) instanceof Json.Text(var it) && it.matches("[a-z_]{1,40}")
              ? it
              : "no token";
      lastError = "%s answered %d (%s)".formatted(client, response.status(), code);
      return null;
    }
    long lifeMillis =
        json.at(List.of(LENT_MILLIS)) instanceof Json.Decimal(var millis)
            ? Math.clamp(millis.longValue(), 0, 1_000 * MAX_LIFE_SECONDS)
            : 1_000 * Math.clamp(lifeSeconds(json), 1, MAX_LIFE_SECONDS);
    token = text;
    fetchedAt = clock.millis();
    serial =
        json.at(List.of(LENT_SERIAL)) instanceof Json.Decimal(var lent)
            ? lent.longValue()
            : Math.max(serial + 1, clock.wallMillis());
    if (json.at(List.of(LENT_AS_OLD)) == Json.Literal.TRUE) {
      lastDoubtful = text;
    } else if (text.equals(lastDoubtful)) {
      lastDoubtful = ""; // The server has given the same token again.
    }
    nextFetchAt = askedAt + lifeMillis / 2;
    expiresAt = askedAt + lifeMillis * 9 / 10;
    return text;
  }

  private static long lifeSeconds(Json response) {
    return switch (response.at(List.of("expires_in"))) {
      case Json.Decimal(var seconds) -> seconds.longValue();
      case Json.Text(var seconds) when seconds.matches("[0-9]{1,9}") -> Long.parseLong(seconds);
      case null, default -> DEFAULT_LIFE_SECONDS;
    };
  }

  private static Json parse(CallTransport.Responded response) {
    try {
      return Json.parse(response.body());
    } catch (Json.Malformed _) {
      return Json.Literal.NULL;
    }
  }
}
