package dev.fermata.cli.contract;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Retry;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Leaves its input's mark in every place where a workflow can leave anything. */
final class Trader {
  record Marked(String mark) {}

  private static final Channels<Marked> STOCK = Channels.named("stock", Marked.class);
  private static final Channels<Marked> LEDGER = Channels.named("ledger", Marked.class);
  private static final Mailbox<Marked, Marked> BOX = Mailbox.of("box", Marked.class, Marked.class);
  private static final Operation<Marked, Marked> ASK = Operation.of("office", "ask", Marked.class);
  private static final Operation<Marked, Marked> SIGN =
      Operation.of("office", "sign", Marked.class);
  private static final Operation<Marked, Marked> TELL =
      Operation.of("office", "tell", Marked.class);
  private static final Operation<Marked, Marked> BOOK =
      Operation.of("office", "book", Marked.class).prepares("confirm", "release");
  private static final Operation<Marked, Marked> PAY =
      Operation.of("office", "pay", Marked.class)
          .keyedBy((Marked _) -> "invoice-1")
          .retrying(Retry.upTo(2));

  private Trader() {}

  @Workflow(onEnd = "office/ended", pauseOnFailure = true)
  public static String deal(Flow flow, Marked marked) {
    flow.label("desk", "front");
    flow.label("mark", marked.mark());
    flow.publish(marked);
    flow.reserve(STOCK.at("i7"), 1, Duration.ofHours(1));
    flow.reply(flow.receive(BOX), marked);
    flow.put(LEDGER.at("asked"), flow.call(ASK, marked));
    flow.put(LEDGER.at("signed"), flow.call(SIGN, marked));
    flow.put(LEDGER.at(marked.mark()), flow.call(PAY, marked));
    flow.atCommit(BOOK, marked);
    flow.callAfterCommit(TELL, marked);
    flow.startAfterCommit("child", "note", marked);
    return flow.id() + " " + marked.mark();
  }

  @Workflow
  public static void note(Flow flow, Marked marked) {
    flow.put(LEDGER.at("notes"), marked);
  }
}
