package dev.fermata.testkit.seal;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Mailbox;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Reads a price, asks for a yes and buys, in each way that a script can name. */
final class Approvals {
  enum Asking {
    DEED,
    QUESTION,
    GET,
    LABEL,
    PROGRESS
  }

  enum Hearing {
    MESSAGE,
    POSTED_ANSWER,
    TAKE,
    TRY_TAKE,
    RESERVE,
    PEEK,
    PEEK_AT_EVERY_KEY,
    COUNT,
    REWRITTEN_RECORD,
    REMOVAL
  }

  /** What it does between two steps. */
  enum Pause {
    NOTHING,
    SLEEP,
    SLOW_QUESTION,
    /** A blocked match has each change noticed at once. */
    WAIT_FOR_STOCK
  }

  /**
   * @param namesThePrice whether its question shows the price
   * @param onlyIfDear whether the first price needs no yes
   * @param looksFirst whether it looks for the yes once before it asks
   */
  record Script(
      Asking asking,
      Hearing hearing,
      boolean namesThePrice,
      boolean onlyIfDear,
      boolean looksFirst,
      Pause beforeAsking,
      Pause beforeHearing,
      Pause beforeBuying) {}

  record Amount(long cents) {}

  record Order(long cents, boolean hadAYes) {}

  static final long FIRST_PRICE = 900;
  static final Duration WHILE = Duration.ofMinutes(25);
  static final Amount NO = new Amount(0);
  static final Amount YES = new Amount(1);
  static final Channels<Amount> OKS = Channels.named("oks", Amount.class);
  static final Channel<Amount> OK = OKS.at("");
  static final Channel<Amount> PRICE = Channels.named("prices", Amount.class).at("");
  static final Channel<Amount> DECISION = Channels.named("decisions", Amount.class).at("");
  static final Channel<Amount> PENDING = Channels.named("pending", Amount.class).at("");
  static final Channel<Order> ORDERS = Channels.named("orders", Order.class).at("");
  static final Mailbox<Amount, Amount> BOX = Mailbox.of("box", Amount.class, Amount.class);
  static final Operation<Amount, Amount> MAIL = Operation.of("boss", "mail", Amount.class);
  static final Operation<Amount, Amount> SIGN = Operation.of("boss", "sign", Amount.class);
  static final Operation<Amount, Amount> GET =
      Operation.<Amount, Amount>of("boss", "show/{cents}", Amount.class).method("GET");
  static final Operation<Amount, Amount> SLOW =
      Operation.<Amount, Amount>of("shop", "slow", Amount.class).question().within(WHILE);

  private static final Channel<Amount> STOCK =
      Channels.named("stock", Amount.class).asStock().at("");
  private static final int MAX_LOOKS = 12;

  private Approvals() {}

  @Workflow
  static Order buy(Flow flow, Script script) {
    long cents = flow.read(PRICE).cents();
    pause(flow, script.beforeAsking());
    var question = script.namesThePrice() ? new Amount(cents) : NO;
    boolean hasAYes = script.looksFirst() && looks(flow, script.hearing());
    if (!hasAYes) {
      ask(flow, script.asking(), question);
      pause(flow, script.beforeHearing());
    }
    if (!hasAYes && (cents != FIRST_PRICE || !script.onlyIfDear())) {
      hear(flow, script.hearing());
      hasAYes = true;
    }
    pause(flow, script.beforeBuying());
    var order = new Order(cents, hasAYes);
    flow.put(ORDERS, order);
    return order;
  }

  private static void ask(Flow flow, Asking asking, Amount question) {
    switch (asking) {
      case DEED -> flow.call(MAIL, question);
      case QUESTION -> flow.call(MAIL.question(), question);
      case GET -> flow.call(GET, question);
      case LABEL -> flow.label("cents", Long.toString(question.cents()));
      case PROGRESS -> flow.publish(question);
    }
  }

  private static void hear(Flow flow, Hearing hearing) {
    switch (hearing) {
      case MESSAGE -> flow.receive(BOX);
      case POSTED_ANSWER -> flow.call(SIGN, NO);
      case TAKE -> flow.take(OK);
      default -> {
        for (int i = 0; !looks(flow, hearing); i++) {
          if (i == MAX_LOOKS) {
            throw flow.abort("expired");
          }
          flow.sleep(WHILE);
        }
      }
    }
  }

  private static boolean looks(Flow flow, Hearing hearing) {
    return switch (hearing) {
      case MESSAGE -> flow.tryMatch(BOX.next()).isPresent();
      case POSTED_ANSWER -> false;
      case TAKE, TRY_TAKE -> flow.tryTake(OK).isPresent();
      case RESERVE -> flow.reserve(OK, 1, Duration.ofDays(9)).isGranted();
      case PEEK -> flow.peek(OK).isPresent();
      case PEEK_AT_EVERY_KEY -> !flow.peekFirst(OKS.everyKey(), 1).isEmpty();
      case COUNT -> flow.count(OK) > 0;
      case REWRITTEN_RECORD -> flow.tryRead(DECISION).filter(YES::equals).isPresent();
      case REMOVAL -> flow.peek(PENDING).isEmpty();
    };
  }

  private static void pause(Flow flow, Pause pause) {
    switch (pause) {
      case NOTHING -> {}
      case SLEEP -> flow.sleep(WHILE);
      case SLOW_QUESTION -> {
        try {
          flow.call(SLOW, NO);
        } catch (CallFailed _) {
          // Nobody answers it, so it lasts until its timeout.
        }
      }
      case WAIT_FOR_STOCK -> flow.take(STOCK, WHILE);
    }
  }
}
