package dev.fermata.examples.requisition;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Copies;
import dev.fermata.api.Flow;
import dev.fermata.api.Keyed;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Message;
import dev.fermata.api.Operation;
import dev.fermata.api.Reserved;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * An employee asks for goods from stock. They are reserved while a chain of approvers decides, and
 * are then paid for and packed. The requester's page is the workflow's progress, and an approver's
 * inbox is a search by label, so no other store is needed.
 */
public final class Requisition {
  public record Request(
      String requester, String item, int quantity, long unitCents, List<String> approvers) {
    public Request {
      if (quantity < 1 || unitCents < 0 || unitCents > Long.MAX_VALUE / quantity) {
        throw new IllegalArgumentException("the quantity or the price is out of range");
      }
      if (approvers.size() > MAX_APPROVERS) {
        throw new IllegalArgumentException("there are more than " + MAX_APPROVERS + " approvers");
      }
    }
  }

  public enum Stage {
    APPROVAL,
    PAYMENT,
    PACKING
  }

  public record Progress(
      Stage stage, int quantity, long cents, List<String> approvedBy, List<String> toApprove) {}

  public record Amendment(int quantity) {
    public Amendment {
      if (quantity < 1) {
        throw new IllegalArgumentException("to order nothing, cancel the requisition");
      }
    }
  }

  public record Decision(String approver, boolean approves) {}

  public record Total(int quantity, long cents) {}

  public record Unit() {}

  public record Requester(String name) {}

  /**
   * @param reminder 0 for the first mail
   */
  public record Mail(String to, String requisition, int reminder) {}

  public record Charge(String requisition, String payer, long cents) {}

  public record Parcel(String requisition, String item, int quantity) {}

  public record Receipt(String ref) {}

  public record Order(
      String requisition, String item, Total total, List<String> approvedBy, String parcel) {}

  public static final Mailbox<Amendment, Total> AMEND =
      Mailbox.of("amend", Amendment.class, Total.class);
  public static final Mailbox<Decision, Total> DECIDE =
      Mailbox.of("decide", Decision.class, Total.class);

  public static final Channels<Unit> SUPPLIES = Channels.named("supplies", Unit.class).asStock();
  public static final Channels<Order> ISSUED = Channels.named("issued", Order.class);

  public static final Operation<Mail, Unit> ASK = Operation.of("mail", "ask", Unit.class).keyed();
  public static final Operation<Charge, Receipt> AUTHORIZE =
      Operation.of("bank", "authorize", Receipt.class).prepares("capture", "void");
  public static final Operation<Parcel, Receipt> PACK =
      Operation.of("warehouse", "pack", Receipt.class).keyed().onCancel("unpack");

  private static final int MAX_APPROVERS = 8;
  private static final int DEAREST = 3;
  private static final int REMINDERS = 2;
  private static final Duration BETWEEN_MAILS = Duration.ofDays(1);

  /** Each approval renews it, so it need only cover one approver's three days, or the packing. */
  private static final Duration RESERVATION = Duration.ofDays(7);

  private final Request request;
  private final Reserved<Unit> goods;
  private final List<String> approvedBy = new ArrayList<>();
  private int quantity;

  private Requisition(Request request, Reserved<Unit> goods) {
    this.request = request;
    this.goods = goods;
    quantity = request.quantity();
  }

  @Workflow(onEnd = "mail/ended", pauseOnFailure = true)
  public static Order requisition(Flow flow, Request request) {
    flow.label("requester", request.requester());
    flow.label("item", request.item());
    // This rule came later. A requisition from before it keeps its approvers, and still gets fixes.
    if (request.approvers().contains(request.requester()) && flow.patched("no-self-approval")) {
      throw flow.abort("self-approval");
    }
    var goods = flow.reserve(SUPPLIES.at(request.item()), request.quantity(), RESERVATION);
    if (!goods.isGranted()) {
      throw flow.abort("out-of-stock");
    }
    var requisition = new Requisition(request, goods);
    for (var approver : request.approvers()) {
      requisition.getApproval(flow, approver);
      if (!flow.renew(goods, RESERVATION).isGranted()) {
        throw flow.abort("out-of-stock");
      }
    }
    var order = requisition.fulfilAndRefuseChanges(flow);
    flow.put(ISSUED.at(request.requester()), order);
    return order;
  }

  /** A report of a requester's dearest orders. It costs the same however many there are. */
  @Workflow(readOnly = true)
  public static List<Order> dearest(Flow flow, Requester requester) {
    var byCost = ISSUED.at(requester.name()).descending("total.cents");
    return flow.readFirst(byCost, DEAREST).stream().map(Copies::tuple).toList();
  }

  /** Finds the order of a parcel, whoever has asked for it. */
  @Workflow(readOnly = true)
  public static List<Order> traced(Flow flow, Receipt parcel) {
    var byParcel = ISSUED.everyKey().where(Order::parcel, parcel.ref());
    return flow.readFirst(byParcel, 1).stream().map(Keyed::tuple).toList();
  }

  /** One branch hears both mailboxes, so an amendment is either before an approval or after it. */
  private void getApproval(Flow flow, String approver) {
    var asking = flow.spawn(branch -> askAndRemind(branch, approver));
    for (boolean approved = false; !approved; ) {
      publish(flow, Stage.APPROVAL);
      var next = flow.await(DECIDE.next().or(AMEND.next()).or(asking.ended()));
      if (next.has(DECIDE.next())) {
        approved = decide(flow, next.get(DECIDE.next()), approver);
      } else if (next.has(AMEND.next())) {
        amend(flow, next.get(AMEND.next()));
      } else {
        asking.join();
        throw flow.abort("approval-expired");
      }
    }
    asking.cancel();
  }

  /** The label goes with this branch, so the requisition leaves the inbox however that ends. */
  private static void askAndRemind(Flow flow, String approver) {
    flow.label("approver", approver);
    flow.label("due", flow.now().plus(BETWEEN_MAILS.multipliedBy(REMINDERS + 1)).toString());
    for (int reminder = 0; reminder <= REMINDERS; reminder++) {
      flow.call(ASK, new Mail(approver, flow.id(), reminder));
      flow.sleep(BETWEEN_MAILS);
    }
  }

  private boolean decide(Flow flow, Message<Decision, Total> decision, String approver) {
    if (!decision.body().approver().equals(approver)) {
      flow.refuse(decision, "It waits for " + approver + ".");
      return false;
    }
    flow.reply(decision, total());
    if (!decision.body().approves()) {
      throw flow.abort("rejected");
    }
    approvedBy.add(approver);
    return true;
  }

  /** Goods that are given up are free at once. More would need every approval again. */
  private void amend(Flow flow, Message<Amendment, Total> amendment) {
    if (amendment.body().quantity() > quantity) {
      flow.refuse(amendment, "The quantity can only be lowered. Raise a requisition for the rest.");
      return;
    }
    flow.resize(goods, amendment.body().quantity());
    quantity = amendment.body().quantity();
    publish(flow, Stage.APPROVAL);
    flow.reply(amendment, total());
  }

  private Order fulfilAndRefuseChanges(Flow flow) {
    var fulfilment = flow.fork(this::fulfil);
    while (true) {
      var next = flow.await(AMEND.next().or(DECIDE.next()).or(fulfilment.ended()));
      if (next.has(fulfilment.ended())) {
        return fulfilment.join();
      }
      var late = next.has(AMEND.next()) ? next.get(AMEND.next()) : next.get(DECIDE.next());
      flow.refuse(late, "It is already approved.");
    }
  }

  /** The authorization is captured if the requisition commits, and voided if it does not. */
  private Order fulfil(Flow flow) {
    publish(flow, Stage.PAYMENT);
    try {
      flow.call(AUTHORIZE, new Charge(flow.id(), request.requester(), total().cents()));
    } catch (CallFailed _) {
      throw flow.abort("declined");
    }
    publish(flow, Stage.PACKING);
    var parcel = flow.call(PACK, new Parcel(flow.id(), request.item(), quantity));
    return new Order(flow.id(), request.item(), total(), List.copyOf(approvedBy), parcel.ref());
  }

  private void publish(Flow flow, Stage stage) {
    var toApprove = request.approvers().subList(approvedBy.size(), request.approvers().size());
    flow.publish(new Progress(stage, quantity, total().cents(), approvedBy, toApprove));
  }

  private Total total() {
    return new Total(quantity, quantity * request.unitCents());
  }
}
