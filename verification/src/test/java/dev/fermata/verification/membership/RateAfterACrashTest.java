package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.cluster.Admin;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.service.ServiceLimits;
import dev.fermata.core.workflow.Program;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateAfterACrashTest {
  private static final ByteString EMPTY = ByteString.copyFromUtf8("{}");

  private final Fleet fleet = Fleet.founded(1, 3, 3, 3);

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2"})
  void theRepeatsOfALostSenderWaitForTheirTurns(String victim) {
    var sentAt = new ArrayList<Long>();
    var answered = new HashSet<String>();
    fleet.services =
        loop ->
            (post, then) -> {
              sentAt.add(fleet.scheduler.millis());
              loop.after(
                  5_000,
                  () -> {
                    answered.add(post.workflow());
                    then.accept(new CallTransport.Responded(200, EMPTY));
                  });
            };
    var rates = Map.of("bank", ServiceLimits.parseRate("10/s"));
    var settings = new ServiceSettings(Map.of("bank", "http://bank"), Map.of(), rates, Set.of());
    var jar = Program.pack(List.of(Quoting.class));
    fleet.<Outcome<Admin.Deployed>>await(then -> fleet.admin("n3").deploy(jar, settings, then));
    fleet.scheduler.runFor(2_000);
    for (int i = 0; i < 100; i++) {
      fleet.node("n3").lane(1).clientService().start("w" + i, "quote", EMPTY, "", _ -> {});
    }
    fleet.scheduler.runFor(6_000);
    fleet.kill(victim);
    fleet.scheduler.runFor(30_000);

    assertThat(answered).hasSize(100);
    assertThat(sentAt).hasSizeGreaterThan(110);
    for (int i = 10; i < sentAt.size(); i++) {
      assertThat(sentAt.get(i) - sentAt.get(i - 10)).isGreaterThan(1_000);
    }
  }
}
