package dev.fermata.core.rpc;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Loop;
import dev.fermata.core.schema.BorrowToken;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.Packet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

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
      long id = loop.random().nextLong();
      open.put(id, then);
      ask(id, request, loop.millis() + loop.timings().request().timeoutMillis);
    };
  }

  private void ask(long id, BorrowToken request, long deadlineMillis) {
    var self = router.self().getNode();
    var keeper =
        router.view().getNodesList().stream()
            .filter(NodeInfo::getUp)
            .map(NodeInfo::getId)
            .sorted()
            .filter(router.pinger()::takesWork)
            .findFirst()
            .orElse(self);
    if (keeper.equals(self) || loop.millis() > deadlineMillis) {
      onAnswer(id, ByteString.EMPTY);
    } else if (open.containsKey(id)) {
      var packet = Packet.newBuilder().setId(id).setLane(0).setReplyLane(router.lane());
      router.send(keeper, packet.setBorrowToken(request).build());
      loop.after(
          loop.timings().workflow().callResendMillis, () -> ask(id, request, deadlineMillis));
    }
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
