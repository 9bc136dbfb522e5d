package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.frontend.Intervention;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.Status;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A home says whether an operator's request did anything, whatever has happened since. */
class EffectsOfRequestsTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);

  @BeforeEach
  void start() {
    cluster.deploy(Map.of("shipper", "http://shipper")).start("o", "orderLater", 0);
  }

  @Test
  void oneThatFindsNothingToDoSaysSoAtEachTry() {
    var early = stamped(Intervention.resume("o"));
    assertThat(ask(early).getTookEffect()).isFalse();
    assertThat(ask(early).getTookEffect()).isFalse();

    assertThat(ask(stamped(Intervention.pause("o"))).getTookEffect()).isTrue();
    assertThat(ask(stamped(Intervention.pause("o"))).getTookEffect()).isFalse();
  }

  @Test
  void theRepeatOfAResumeOwnsUpToItAfterTheWorkflowsEnd() {
    var _ = ask(stamped(Intervention.pause("o")));
    var resume = stamped(Intervention.resume("o"));
    assertThat(ask(resume).getTookEffect()).isTrue();
    while (!cluster.status("o").hasEnding()) {
      cluster.pass(Duration.ofSeconds(1));
    }
    cluster.failOver();

    assertThat(ask(resume).getTookEffect()).isTrue();
  }

  private Intervention stamped(Intervention request) {
    return request.stamped(cluster.<Stamp>done(then -> cluster.lane().admin().newStamp(then)));
  }

  private Status ask(Intervention request) {
    return cluster.done(then -> cluster.lane().clientService().intervene(request, then));
  }
}
