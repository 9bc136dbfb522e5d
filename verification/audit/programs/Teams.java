package audit;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Two namespaces each deploy a version of this, so all its names are equal in both. */
public final class Teams {
  public record Job(String key, String mode) {}

  public record Ask(String what, String text) {}

  public record Told(String text) {}

  static final int VERSION = 0;
  static final Channels<Told> STOCK = Channels.named("stock", Told.class);
  static final Channels<Told> PRICES = Channels.named("prices", Told.class);
  static final Channels<Told> RECEIPTS = Channels.named("receipts", Told.class);
  static final Mailbox<Told, Told> NOTES = Mailbox.of("notes", Told.class, Told.class);
  static final Operation<Ask, Told> PAY = Operation.of("desk", "pay", Told.class).<Ask>keyedBy(Ask::text);

  /** The mode names the namespace whose stock it takes. */
  @Workflow
  public static String buys(Flow flow, Job job) {
    var unit = flow.take(STOCK.in(job.mode()).at(job.key()));
    var paid = flow.call(PAY, new Ask("pay", job.key()));
    var note = flow.receive(NOTES).body();
    flow.put(RECEIPTS.at(job.key()), note);
    return VERSION + " " + unit.text() + " " + paid.text() + " " + note.text();
  }

  @Workflow
  public static String reservesTwice(Flow flow, Job job) {
    var price = flow.read(PRICES.at(job.key()));
    var one = flow.reserve(STOCK.in(job.mode()).at(job.key()), 1, Duration.ofHours(1));
    var two = flow.reserve(STOCK.in(job.mode()).at(job.key()), 2, Duration.ofHours(1));
    flow.call(PAY, new Ask("pay", job.key()));
    flow.receive(NOTES);
    return price.text() + " " + one.outcome() + " " + two.outcome();
  }

  @Workflow
  public static String waitsTwice(Flow flow, Job job) {
    var price = flow.read(PRICES.at(job.key()));
    var early = flow.receive(NOTES, Duration.ofSeconds(1));
    flow.call(PAY, new Ask("pay", job.key()));
    return price.text() + (early.isPresent() ? " early" : " late " + flow.receive(NOTES).body().text());
  }
}
