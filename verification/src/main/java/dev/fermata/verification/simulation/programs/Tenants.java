package dev.fermata.verification.simulation.programs;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/**
 * A program that several teams deploy, each in its own namespace. It has a business key, a message,
 * a granted channel and a vote, and a change of its tariff rewinds it past all of them. Each of its
 * inputs names the team that it was meant for.
 */
public final class Tenants {
  public static final String SERVICE = "treasury";
  public static final String DEPOT = "depot";

  public record Invoice(int number) {}

  public record Tariff(String team, int number) {}

  public record Word(String team) {}

  public record Ack(long draw) {}

  public record Bin() {}

  /**
   * @param payer the team at whose address the invoice was paid
   * @param approver the team whose message it has read
   */
  public record Bill(String order, Tariff tariff, String payer, String approver, long draw) {}

  public static final Mailbox<Word, Ack> APPROVALS = Mailbox.of("approvals", Word.class, Ack.class);

  private static final Operation<Invoice, Word> PAY =
      Operation.of(SERVICE, "pay", Word.class).keyedBy(Invoice::number);
  private static final Operation<Tariff, Word> BOOK =
      Operation.of(SERVICE, "book", Word.class).prepares();

  private Tenants() {}

  @Workflow
  public static Bill bill(Flow flow, Invoice invoice) {
    long draw = flow.random(Integer.MAX_VALUE);
    var tariffs = Channels.named("tariffs", Tariff.class).at("");
    var _ = flow.read(tariffs); // A new tariff turns this false, and makes no difference here.
    var paid = flow.call(PAY, invoice);
    var bins = Channels.named("bins", Bin.class).in(DEPOT);
    if (invoice.number() % 2 == 0) {
      var _ = flow.take(bins.at(""));
    } else {
      flow.put(bins.at("returned"), new Bin()); // Only its commit needs the grant.
    }
    var approval = flow.receive(APPROVALS);
    flow.reply(approval, new Ack(draw));
    var tariff = flow.read(tariffs);
    flow.atCommit(BOOK, tariff);
    var bill = new Bill(flow.id(), tariff, paid.team(), approval.body().team(), draw);
    flow.put(Channels.named("bills", Bill.class).at(flow.id()), bill);
    return bill;
  }
}
