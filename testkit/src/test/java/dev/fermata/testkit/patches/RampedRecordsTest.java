package dev.fermata.testkit.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fermata.core.cluster.Admin;
import dev.fermata.core.program.Jars;
import dev.fermata.core.program.ProgramSchemas;
import dev.fermata.core.program.ServiceSettings;
import dev.fermata.core.tuple.Digests;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.core.view.Stamps;
import dev.fermata.core.workflow.Program;
import dev.fermata.memory.SoloCluster;
import dev.fermata.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The default program runs beside a ramp, so it must read what that stores. */
class RampedRecordsTest {
  private final TestCluster cluster = TestCluster.of(SmallParcels.class);

  @Test
  void aRampThatStoresWhatTheDefaultCannotReadIsRefused() {
    assertThatThrownBy(() -> cluster.ramp(5, LargeParcels.class))
        .hasMessageContainingAll("'parcels': Parcel.size", "'parcels': Parcel.grams");
  }

  @Test
  void theSameProgramMayReplaceTheDefault() {
    cluster.redeploy(LargeParcels.class);

    assertThat(cluster.start("p", "send", "{}").result(String.class)).isEqualTo("large");
  }

  @Test
  void aRampMayAcceptMoreThanTheDefaultDoes() {
    cluster.ramp(100, NotedParcels.class);

    assertThat(cluster.start("p", "send", "{}").result(String.class)).isEqualTo("noted");
  }

  @Test
  void theSchemasDescribeBoth() {
    var solo = new SoloCluster(1, 1, _ -> (_, _) -> {});
    var admin = solo.lane().admin();
    var none = ServiceSettings.of(Map.of());
    var noted = Program.pack(List.of(NotedParcels.class));
    solo.<Admin.Deployed>done(
        then -> admin.deploy(Program.pack(List.of(SmallParcels.class)), Map.of(), then));
    solo.<Admin.Deployed>done(
        then ->
            admin.deploy(
                Namespace.DEFAULT, noted, none, Set.of(), OptionalInt.of(5), Stamps.NONE, then));

    var schemas = ProgramSchemas.of(solo.done(then -> admin.programs(Namespace.DEFAULT, then)));
    assertThat(schemas.get("workflows").toString())
        .containsSubsequence("ramp=", Jars.name(Digests.sha256(noted)));
    assertThat(schemas.get("channels").toString()).contains("/Parcel}", "/Parcel2}");
  }
}
