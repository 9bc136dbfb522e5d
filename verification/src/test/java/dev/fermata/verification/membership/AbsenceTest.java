package dev.fermata.verification.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With the default times and a token store, under load, and with no spare node. */
class AbsenceTest {
  @ParameterizedTest
  @CsvSource({"n1, n2", "n2, n3", "n3, n1"})
  void aPowerCutHalfAMinuteAfterADeathNeedsNoOperator(String dead, String rebooted) {
    var fleet = Fleet.withTokenStore(3, 4);
    var load = new Load(fleet);
    fleet.kill(dead);
    fleet.scheduler.runFor(30_000);

    fleet.kill(rebooted);
    fleet.machines.get(rebooted).disk.cutPower();
    fleet.start(rebooted);
    fleet.scheduler.runFor(5_000);
    var overview = fleet.overview();
    assertThat(overview.sequencer().leader()).isNotNull();
    assertThat(overview.shards()).allMatch(shard -> shard.leader() != null);

    fleet.start(dead);
    fleet.awaitRest();
    fleet.kill(rebooted);
    load.verify();
  }
}
