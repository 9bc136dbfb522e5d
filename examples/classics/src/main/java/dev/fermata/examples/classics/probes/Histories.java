package dev.fermata.examples.classics.probes;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Omittable;
import dev.fermata.api.Workflow;
import org.jspecify.annotations.Nullable;

/** Long journals: so many matches, then the gate, then one tuple that sums them up. */
public final class Histories {
  public record Bead(long number) {}

  public record Strung(String workflow, int matches, long sum, @Nullable String approval) {}

  /** For {@code sharedHistory} and {@code drain}, the test puts the beads. */
  public static final Channels<Bead> BEADS = Channels.named("beads", Bead.class).asStock();

  public static final Channels<Strung> STRUNG = Channels.named("strung", Strung.class);

  public record Length(String key, int matches, @Omittable boolean gated) {}

  private Histories() {}

  /** Counts from 0 to {@code matches} on a private channel, and sums the numbers that it took. */
  @Workflow
  public static Strung privateHistory(Flow flow, Length length) {
    var beads = flow.privateChannel(Bead.class);
    flow.put(beads, new Bead(0));
    return finish(flow, length, countUp(flow, beads, length.matches()));
  }

  /** The same on the space, from the one bead that is there. It leaves the bead counted up. */
  @Workflow
  public static Strung sharedHistory(Flow flow, Length length) {
    return finish(flow, length, countUp(flow, BEADS.at(length.key()), length.matches()));
  }

  /** Takes so many beads, one at a time. Each that is different from the others needs a claim. */
  @Workflow
  public static Strung drain(Flow flow, Length length) {
    long sum = 0;
    for (int i = 0; i < length.matches(); i++) {
      sum += flow.take(BEADS.at(length.key())).number();
    }
    return finish(flow, length, sum);
  }

  private static long countUp(Flow flow, Channel<Bead> beads, int times) {
    long sum = 0;
    for (int i = 0; i < times; i++) {
      long number = flow.take(beads).number();
      flow.put(beads, new Bead(number + 1));
      sum += number;
    }
    return sum;
  }

  private static Strung finish(Flow flow, Length length, long sum) {
    var strung = new Strung(flow.id(), length.matches(), sum, Gate.pass(flow, length.gated()));
    flow.put(STRUNG.at(length.key()), strung);
    return strung;
  }
}
