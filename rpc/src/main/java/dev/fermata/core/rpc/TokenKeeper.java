package dev.fermata.core.rpc;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.BorrowToken;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Takes requests for OAuth access tokens to the node that fetches them for all: the first by id
 * that is up. Nodes may disagree on that for a moment, which costs only another token.
 */
public final class TokenKeeper {
  /** Calls back once, with a sealed token, or with no bytes if the asker must fetch its own. */
  public interface Lender {
    Lender NONE = (_, then) -> then.accept(ByteString.EMPTY);

    void lend(BorrowToken request, Consumer<ByteString> then);
  }

  /** The first of them has been the keeper meanwhile. */
  private static final int MAX_HOLDERS_ASKED = 8;

  private final Router router;
  private final Loop loop;
  private final Map<Long, Consumer<ByteString>> open = new HashMap<>();
  private Lender own = Lender.NONE;

  TokenKeeper(Router router, Loop loop) {
    this.router = router;
    this.loop = loop;
  }

  /** Lets this lane serve other nodes, and returns the way to the keeper. */
  public Lender connect(Lender ofThisLane) {
    own = ofThisLane;
    return (request, then) -> {
      if (request.getOnlyIfHeld()) {
        var others = nodesThatAreUp().filter(node -> !node.equals(router.self().getNode()));
        askInTurn(others.limit(MAX_HOLDERS_ASKED).toList(), request, then);
        return;
      }
      long id = loop.random().nextLong();
      open.put(id, then);
      ask(id, request, loop.millis() + loop.timings().request().timeoutMillis);
    };
  }

  private void ask(long id, BorrowToken request, long deadlineMillis) {
    var self = router.self().getNode();
    var keeper = nodesThatAreUp().findFirst().orElse(self);
    if (keeper.equals(self) || loop.millis() > deadlineMillis) {
      onAnswer(id, ByteString.EMPTY);
    } else if (open.containsKey(id)) {
      send(keeper, id, request);
      loop.after(
          loop.timings().workflow().callResendMillis, () -> ask(id, request, deadlineMillis));
    }
  }

  private void askInTurn(List<String> nodes, BorrowToken request, Consumer<ByteString> then) {
    if (nodes.isEmpty()) {
      then.accept(ByteString.EMPTY);
      return;
    }
    long id = loop.random().nextLong();
    open.put(
        id,
        token -> {
          if (token.isEmpty()) {
            askInTurn(nodes.subList(1, nodes.size()), request, then);
          } else {
            then.accept(token);
          }
        });
    send(nodes.getFirst(), id, request);
    loop.after(loop.timings().workflow().callResendMillis, () -> onAnswer(id, ByteString.EMPTY));
  }

  private Stream<String> nodesThatAreUp() {
    return router.view().getNodesList().stream()
        .filter(NodeInfo::getUp)
        .map(NodeInfo::getId)
        .sorted()
        .filter(router.pinger()::takesWork);
  }

  private void send(String node, long id, BorrowToken request) {
    var packet = Packet.newBuilder().setId(id).setLane(0).setReplyLane(router.lane());
    router.send(node, packet.setBorrowToken(request).build());
  }

  void onRequest(String node, Packet asked) {
    var answer = Packet.newBuilder().setId(asked.getId()).setLane(asked.getReplyLane());
    own.lend(
        asked.getBorrowToken(), token -> router.send(node, answer.setLentToken(token).build()));
  }

  void onAnswer(long id, ByteString token) {
    var then = open.remove(id);
    if (then != null) {
      then.accept(token);
    }
  }
}
