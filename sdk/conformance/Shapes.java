import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Omittable;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A program with every kind of type, for the tests of {@code fermata types}. */
public final class Shapes {
  public enum Size {
    SMALL,
    LARGE
  }

  public sealed interface Payment {}

  public record Card(String number) implements Payment {}

  public record Cash() implements Payment {}

  /** The written files have a Client of their own, and "from" is a keyword of Python. */
  public record Client(String from) {}

  public record Shipment(
      Client client,
      long cents,
      @Omittable int gifts,
      Optional<Instant> due,
      Size size,
      Map<String, BigDecimal> prices,
      Payment payment,
      List<Shipment> parts) {}

  public record Box(int kilos) {}

  static final Channels<Box> BOXES = Channels.named("boxes", Box.class);
  static final Channels<Client> CLIENTS = Channels.named("clients", Client.class);
  static final Mailbox<Box, Client> WEIGH = Mailbox.of("weigh", Box.class, Client.class);
  static final Operation<Shipment, Box> PACK = Operation.of("packer", "pack", Box.class).keyed();

  private Shapes() {}

  @Workflow
  public static Box ship(Flow flow, Shipment order) {
    var box = flow.call(PACK, order);
    flow.put(BOXES.at(order.client().from()), box);
    return box;
  }
}
