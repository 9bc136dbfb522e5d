package dev.fermata.testkit.calls;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Workflows that do harm if they see a permit in neither of the two places where it can be. */
public final class Tearing {
  public record Note(String text) {}

  private static final Channels<Note> NOTES = Channels.named("notes", Note.class);
  private static final Operation<Note, Note> PAY = Operation.of("bank", "pay", Note.class);

  private Tearing() {}

  private static boolean missesThePermit(Flow flow) {
    boolean granted = flow.tryRead(NOTES.at("granted")).isPresent();
    flow.sleep(Duration.ofSeconds(3));
    return flow.tryRead(NOTES.at("pending")).isEmpty() && !granted;
  }

  @Workflow
  public static String cancels(Flow flow, Note note) {
    var payment = flow.fork(branch -> branch.call(PAY, note));
    if (missesThePermit(flow)) {
      payment.cancel();
      flow.read(NOTES.at("never"));
    }
    return payment.join().text();
  }

  @Workflow
  public static String startsATimer(Flow flow, Note note) {
    if (missesThePermit(flow)) {
      flow.sleep(Duration.ofDays(1));
    }
    return "done";
  }

  /** It changes nothing, and a rewind needs no new timer or call, so neither leads to an append. */
  @Workflow
  public static String listens(Flow flow, Note note) {
    var reader = flow.fork(branch -> branch.tryRead(NOTES.at("pending")).isPresent());
    var heard = flow.read(NOTES.at("late"), Duration.ofSeconds(1)).isPresent();
    flow.call(PAY, note);
    return reader.join() + " " + heard;
  }

  /** The check that finds the permit gone comes between its second take and the next append. */
  @Workflow
  public static String listensTwice(Flow flow, Note note) {
    boolean pending = flow.tryRead(NOTES.at("pending")).isPresent();
    boolean first = flow.take(NOTES.at("late"), Duration.ofSeconds(1)).isPresent();
    flow.call(PAY.question(), note);
    boolean second = flow.take(NOTES.at("late"), Duration.ofSeconds(1)).isPresent();
    flow.call(PAY, new Note("thanks"));
    return pending + " " + first + " " + second;
  }

  /** Reads a busy key once, and then a quiet one before each of its timers. */
  @Workflow
  public static String paces(Flow flow, Note note) {
    var _ = flow.count(NOTES.at("busy"));
    for (int i = 0; i < 8; i++) {
      var _ = flow.tryRead(NOTES.at("quiet" + i));
      flow.sleep(Duration.ofMillis(500));
    }
    return note.text().equals("looks") ? startsATimer(flow, note) : "done";
  }

  /** The test's guard stops it when it returns, as it would stop an endless loop. */
  @Workflow
  public static String runsAway(Flow flow, Note note) {
    return missesThePermit(flow) || note.text().equals("always") ? "endless" : "done";
  }

  /** Its count is stale by the time that it is checked. */
  @Workflow
  public static String countsAndRunsAway(Flow flow, Note note) {
    var _ = flow.count(NOTES.at("busy"));
    return "endless";
  }

  @Workflow
  public static String waitsAndRunsAway(Flow flow, Note note) {
    var _ = flow.count(NOTES.at("busy"));
    var _ = flow.take(NOTES.at("never"), Duration.ofMillis(100));
    return "endless";
  }

  @Workflow
  public static String costsTooMuch(Flow flow, Note note) {
    if (missesThePermit(flow)) {
      for (int i = 0; i < 1 << 12; i++) {
        flow.put(NOTES.at("out"), new Note(withOneHash(i)));
      }
    }
    return "done";
  }

  private static String withOneHash(int bits) {
    var text = new StringBuilder();
    for (int i = 0; i < 12; i++) {
      text.append((bits >> i & 1) == 0 ? "Aa" : "BB");
    }
    return text.toString();
  }
}
