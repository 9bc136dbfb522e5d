package dev.fermata.verification.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.Backoff;
import dev.fermata.core.port.timing.RaftTimings;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class RandomTimingsTest {
  @Test
  void everyTimingIsDrawnBothBelowAndAboveItsProductionValue() throws Exception {
    var production = valuesOf(Timings.DEFAULT);
    var neverBelow = new TreeSet<>(production.keySet());
    var neverAbove = new TreeSet<>(production.keySet());
    for (long seed = 1; seed <= 400; seed++) {
      var drawn = valuesOf(RandomTimings.draw(seed));
      neverBelow.removeIf(name -> drawn.getOrDefault(name, 0L) < production.getOrDefault(name, 0L));
      neverAbove.removeIf(name -> drawn.getOrDefault(name, 0L) > production.getOrDefault(name, 0L));
    }
    assertThat(neverBelow).containsExactly("raft.emptyAppendGapMillis"); // Derived from ticks.
    // A threshold of load is only drawn low, since no simulated run reaches its production value.
    assertThat(neverAbove)
        .containsExactly(
            "control.busyCounterPerSecond",
            "raft.emptyAppendGapMillis",
            "rpc.hotChannelPerSecond",
            "shard.piggybackPerSecond");
  }

  @Test
  void timingsThatBreakARelationAreRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new RaftTimings(production -> production / 2))
        .withMessageContaining("a lost heartbeat deposes nobody");
  }

  private static Map<String, Long> valuesOf(Timings timings) throws ReflectiveOperationException {
    var values = new TreeMap<String, Long>();
    for (var component : Timings.class.getRecordComponents()) {
      var area = component.getAccessor().invoke(timings);
      for (var field : component.getType().getFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          long value =
              field.get(area) instanceof Backoff it ? it.firstMillis() : field.getLong(area);
          values.put(component.getName() + "." + field.getName(), value);
        }
      }
    }
    return values;
  }
}
