package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** The workflows that a consumer and a schedule start. */
public final class Triggered {
  public record Parcel(String depot, int number, boolean poisoned) {}

  public record Receipt(int number) {}

  public record Tick(String at) {}

  private Triggered() {}

  @Workflow
  public static Receipt deliver(Flow flow, Parcel parcel) {
    flow.sleep(Duration.ofMillis(parcel.number() * 37L % 400));
    if (parcel.poisoned()) {
      throw flow.abort("poisoned");
    }
    var receipt = new Receipt(parcel.number());
    flow.put(Channels.named("receipts", Receipt.class).at(parcel.depot()), receipt);
    return receipt;
  }

  /** Every tenth second's run fails, and each lasts longer than the schedule's period. */
  @Workflow
  public static Tick tick(Flow flow, Tick tick) {
    flow.put(Channels.named("ticks", Tick.class).at(""), tick);
    flow.sleep(Duration.ofMillis(1_200));
    if (tick.at().endsWith("0Z")) {
      throw flow.abort("unlucky");
    }
    return tick;
  }
}
