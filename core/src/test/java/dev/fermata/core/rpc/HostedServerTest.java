package dev.fermata.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.RpcTimings;
import dev.fermata.core.schema.Packet;
import dev.fermata.core.schema.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostedServerTest {
  private static final Packet REQUEST = Packet.newBuilder().setId(7).build();

  private final List<Consumer<Response>> served = new ArrayList<>();
  private final List<String> answered = new ArrayList<>();
  private final HostedServer hosted =
      new HostedServer(
          (_, reply) -> served.add(reply),
          new HotChannels(Timings.DEFAULT.rpc(), 0),
          (node, _) -> answered.add(node));

  @Test
  void aRepeatOfAnOpenRequestCostsNoWork() {
    hosted.serve("n1", REQUEST);
    hosted.serve("n1", REQUEST);
    hosted.serve("n2", REQUEST);
    answerAll();
    assertThat(answered).containsExactly("n1", "n2");
  }

  @Test
  void aRepeatIsServedIfTheAnswerMayHaveBeenLost() {
    hosted.serve("n1", REQUEST);
    answerAll();
    hosted.serve("n1", REQUEST);
    answerAll();
    assertThat(answered).containsExactly("n1", "n1");
  }

  @Test
  void onlyABusyServerAdvisesADelayAndAResponseInheritsThatOfItsRequest() {
    var sent = new ArrayList<Packet>();
    var server =
        new HostedServer(
            (_, reply) -> reply.accept(Response.getDefaultInstance()),
            new HotChannels(Timings.DEFAULT.rpc(), 0),
            (_, it) -> sent.add(it.build()));
    for (int perSecond : List.of(1_000, 20_000, 1_000)) {
      IntStream.range(0, perSecond).forEach(_ -> server.serve("n1", REQUEST));
      assertThat(server.takeRate(1_000)).isBetween(perSecond, perSecond + 1);
      server.serve("n1", REQUEST.toBuilder().setDelayMillis(7).build());
      assertThat(sent.getLast().getAdvisedDelayMillis())
          .isEqualTo(perSecond > 1_000 ? RpcTimings.MAX_ADVISED_DELAY_MILLIS : 0);
      assertThat(sent.getLast().getDelayMillis()).isEqualTo(7);
    }
  }

  private void answerAll() {
    served.forEach(reply -> reply.accept(Response.getDefaultInstance()));
  }
}
