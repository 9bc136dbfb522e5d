package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.rpc.TokenKeeper.Lender;
import dev.fermata.core.schema.BorrowToken;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenKeeperTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");

  private final Fleet fleet = Fleet.founded(1, 3, 3, 3);

  @Test
  void allBorrowFromOneNodeAndThenFromTheNext() {
    for (var node : NODES) {
      var keeper = fleet.node(node).lane(0).router().tokenKeeper();
      var _ = keeper.connect((_, then) -> then.accept(ByteString.copyFromUtf8(node)));
    }
    assertThat(NODES).map(this::lenderOf).containsExactly("", "n1", "n1");

    fleet.kill("n1");

    assertThat(List.of("n3", "n2")).map(this::lenderOf).containsExactly("n2", "");
  }

  @Test
  void theKeeperAsksEachOtherForATokenThatItHolds() {
    var _ =
        fleet
            .node("n3")
            .lane(0)
            .router()
            .tokenKeeper()
            .connect((_, then) -> then.accept(ByteString.copyFromUtf8("n3")));
    var others = fleet.node("n1").lane(1).router().tokenKeeper().connect(Lender.NONE);
    var request = BorrowToken.newBuilder().setOnlyIfHeld(true).build();

    assertThat(fleet.<ByteString>await(then -> others.lend(request, then)).toStringUtf8())
        .isEqualTo("n3");
    fleet.dropped = (_, packet) -> packet.hasLentToken();
    assertThat(fleet.<ByteString>await(then -> others.lend(request, then)).size()).isZero();
  }

  @Test
  void aNodeThatGetsNoAnswerFetchesItsOwn() {
    fleet.dropped = (_, packet) -> packet.hasLentToken();

    assertThat(lenderOf("n2")).isEmpty();
  }

  private String lenderOf(String node) {
    var keeper = fleet.node(node).lane(1).router().tokenKeeper().connect(Lender.NONE);
    ByteString lent = fleet.await(then -> keeper.lend(BorrowToken.getDefaultInstance(), then));
    return lent.toStringUtf8();
  }
}
