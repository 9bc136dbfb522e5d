import dev.fermata.api.*;
import java.time.Duration;
import java.util.*;

/** The workflows of races.py. Each result lists the messages that its run took. */
public final class Races {
  /** The second deploy has 2 here, and cannot read a note that is "old". */
  static final int VERSION = 1;

  public record Note(String text) {
    public Note {
      if (text.startsWith("slow") && (text + spin(new Plan("", 0, 10_000_000))).endsWith("bad")) {
        throw new IllegalArgumentException("only a sandbox can tell");
      }
      if (VERSION == 2 && text.equals("old")) throw new IllegalArgumentException("too old");
    }
  }

  public record Plan(String key, int ballast, long spins) {}

  public record Took(String box, String id, String answer) {}

  public record Diary(int version, List<Took> took) {}

  static final Mailbox<Note, Note> A = Mailbox.of("a", Note.class, Note.class);
  static final Mailbox<Note, Note> B = Mailbox.of("b", Note.class, Note.class);
  static final Channels<Note> PRICES = Channels.named("prices", Note.class);

  /** Race 1: it commits at the first silence. */
  @Workflow
  public static Diary closing(Flow flow, Plan plan) {
    var took = new ArrayList<Took>();
    flow.put(PRICES.at(flow.id()), new Note("done"));
    for (var next = Optional.of(flow.receive(A)); next.isPresent(); next = flow.receive(A, Duration.ofMillis(60))) {
      answer(flow, next.get(), "", took);
    }
    return new Diary(VERSION, took);
  }

  /** Race 2: its replies name a price that changes. */
  @Workflow
  public static Diary quoting(Flow flow, Plan plan) {
    var took = new ArrayList<Took>();
    listen(flow, A, flow.read(PRICES.at(plan.key())).text(), took, plan);
    return new Diary(VERSION, took);
  }

  /** Rewinds must change no reply: two branches poll, and no reply names the price. */
  @Workflow
  public static Diary steady(Flow flow, Plan plan) {
    flow.read(PRICES.at(plan.key()));
    var took = new ArrayList<Took>();
    var other = flow.fork(branch -> listen(branch, B, "", new ArrayList<>(), plan));
    listen(flow, A, "", took, plan);
    took.addAll(other.join());
    return new Diary(VERSION, took);
  }

  /** The same with no timeouts, so nothing may pause it. */
  @Workflow
  public static Diary patient(Flow flow, Plan plan) {
    return steady(flow, plan);
  }

  /** Race 3: each message on b cancels the branch that listens on a. */
  @Workflow
  public static Diary cancelling(Flow flow, Plan plan) {
    var took = new ArrayList<Took>();
    var log = flow.privateChannel(Took.class);
    while (true) {
      var listener = flow.spawn(branch -> {
        while (true) {
          var message = branch.receive(A);
          branch.put(log, new Took("a", message.id(), ""));
          branch.sleep(Duration.ofMillis(30));
          branch.put(log, new Took("a", message.id(), "replying"));
          answer(branch, message, "", new ArrayList<>());
          branch.put(log, new Took("a", message.id(), message.id() + "#0@"));
        }
      });
      var next = flow.await(log.take().or(B.next()));
      for (; next.has(log.take()); next = flow.await(log.take().or(B.next()))) {
        var entry = next.get(log.take());
        if (!entry.answer().isEmpty()) took.remove(new Took("a", entry.id(), entry.answer().equals("replying") ? "" : "replying"));
        took.add(entry);
      }
      var order = next.get(B.next());
      listener.cancel();
      if (answer(flow, order, "", took)) return new Diary(VERSION, took);
    }
  }

  /** Race 5. Its ballast makes a checkpoint of several pieces, and its spins need a sandbox. */
  @Workflow
  public static Diary moving(Flow flow, Plan plan) {
    var ballast = new long[plan.ballast() + 1];
    for (int i = 1; i < ballast.length; i++) ballast[i] = ballast[i - 1] * 6364136223846793005L + 1442695040888963407L;
    var took = new ArrayList<Took>();
    while (!answer(flow, flow.receive(A), spin(plan), took)) {}
    return new Diary(VERSION + (int) ballast[0], took);
  }

  static List<Took> listen(Flow flow, Mailbox<Note, Note> box, String price, List<Took> took, Plan plan) {
    while (true) {
      var next = plan.key().equals("patient") ? Optional.of(flow.receive(box)) : flow.receive(box, Duration.ofMillis(150));
      if (next.isPresent() && answer(flow, next.get(), price + spin(plan), took)) return took;
    }
  }

  static String spin(Plan plan) {
    long x = 1;
    for (long i = 0; i < plan.spins(); i++) x = x * 6364136223846793005L + (long) Math.sqrt(Math.sqrt(Math.abs(x / (i + 3))));
    return x == 0 ? "?" : "";
  }

  /** Returns whether that was the last message. */
  static boolean answer(Flow flow, Message<Note, Note> message, String price, List<Took> took) {
    int number = 0;
    for (var it : took) number += it.box().equals(message.mailbox()) ? 1 : 0;
    var text = message.id() + "#" + number + "@" + price;
    took.add(new Took(message.mailbox(), message.id(), text));
    if (message.body().text().equals("no")) flow.refuse(message, text);
    else flow.reply(message, new Note(text));
    return message.body().text().equals("end");
  }
}
