package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

/** Write skew: each of two doctors may leave if the other stays, and changes only her own entry. */
public final class Rota {
  public record OnDuty() {}

  public record Swap(String doctor, String colleague) {}

  public record Swapped(boolean left) {}

  private static final Channels<OnDuty> ROTA = Channels.named("rota", OnDuty.class);

  private Rota() {}

  @Workflow
  public static Swapped swap(Flow flow, Swap swap) {
    if (flow.tryTake(ROTA.at(swap.doctor())).isEmpty()) {
      flow.put(ROTA.at(swap.doctor()), new OnDuty());
      return new Swapped(false);
    }
    if (flow.tryRead(ROTA.at(swap.colleague())).isEmpty()) {
      throw flow.abort("last-on-duty");
    }
    return new Swapped(true);
  }
}
