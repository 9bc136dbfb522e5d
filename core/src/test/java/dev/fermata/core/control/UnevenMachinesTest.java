package dev.fermata.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.control.UnevenMachines.Condition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts what the control group moves among many machines. See journal/idle-machines.md. */
class UnevenMachinesTest {
  @ParameterizedTest
  @CsvSource({"1, 78, 150, 6", "2, 78, 150, 6", "3, 78, 150, 6", "1, 300, 70, 6"})
  void leadsLeaveSlowMachinesForIdleOnesAndNothingIsCopied(
      long seed, int nodes, int handovers, double slowLeads) {
    var machines = new UnevenMachines(seed, nodes, 64);
    var _ = machines.run(120, Condition.CALM);
    var counts = machines.run(17 * 60, Condition.CALM);
    System.out.println(nodes + " machines: " + counts);

    assertThat(counts.copies).isZero();
    assertThat(counts.handovers).isLessThan(handovers);
    assertThat(counts.mostLeads).isLessThanOrEqualTo(2);
    assertThat(counts.sharedLeads).isLessThan(1);
    assertThat(counts.slowLeads).isLessThan(slowLeads);
  }

  @ParameterizedTest
  @CsvSource({"78, RECOVERING", "78, OVERLOADED", "300, RECOVERING", "300, OVERLOADED"})
  void theClusterRestsWhileAllOfItIsBehind(int nodes, Condition condition) {
    var counts = new UnevenMachines(1, nodes, 64).run(60, condition);
    System.out.println(nodes + " machines, " + condition + ": " + counts);

    assertThat(counts.setAside).isZero();
    assertThat(counts.handovers).isZero();
    assertThat(counts.copies).isZero();
  }

  @Test
  void itsSuccessorIsNotJudgedOnItsFirstSeconds() {
    var machines = new UnevenMachines(1, 300, 64);
    var _ = machines.run(5, Condition.CALM);
    machines.setLag(machines.leaders().get(1), 400);
    var _ = machines.run(2, Condition.CALM);
    var successor = machines.leaders().get(1);
    machines.setLag(successor, 400);

    var _ = machines.run(5, Condition.CALM);
    assertThat(machines.leaders().get(1)).isEqualTo(successor);
    var _ = machines.run(6, Condition.CALM);
    assertThat(machines.leaders()).doesNotContain(successor);
  }

  @ParameterizedTest
  @CsvSource({"78, CALM, 45", "300, CALM, 45", "78, OVERLOADED, 400"})
  void aSickMachineStillLosesItsLeadInSeconds(int nodes, Condition condition, int lagMillis) {
    var machines = new UnevenMachines(1, nodes, 64);
    var _ = machines.run(20, condition);
    var sick = machines.leaders().get(1);
    machines.setLag(sick, lagMillis);

    var _ = machines.run(3, condition);
    assertThat(machines.leaders()).doesNotContain(sick);
  }
}
