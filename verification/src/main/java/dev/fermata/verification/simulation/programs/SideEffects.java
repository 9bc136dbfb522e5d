package dev.fermata.verification.simulation.programs;

import dev.fermata.api.CallFailed;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** What reaches beyond the space: a sleep between two calls, and what follows a commit. */
public final class SideEffects {
  public record Nap(long millis) {}

  public record Rested() {}

  public record Promise(String key, boolean regretted) {}

  public record Promised(String child) {}

  public record Plea(long timeoutMillis) {}

  public record Pleaded(boolean timedOut) {}

  public record Note(String key, String parent) {}

  private static final Channels<Note> NOTES = Channels.named("notes", Note.class);

  private SideEffects() {}

  @Workflow
  public static Rested doze(Flow flow, Nap nap) {
    flow.label("nap", nap.millis() + " ms");
    Oracle.ask(flow, Oracle.ASK, "before");
    flow.sleep(Duration.ofMillis(nap.millis()));
    Oracle.ask(flow, Oracle.ASK, "after");
    return new Rested();
  }

  @Workflow
  public static Promised promise(Flow flow, Promise promise) {
    var child = flow.startAfterCommit("note", new Note(promise.key(), flow.id()));
    flow.callAfterCommit(Oracle.NOTIFY, new Oracle.Question("", child));
    flow.callAfterCommit(Oracle.FILE, new Oracle.Question("", child));
    flow.put(NOTES.at(promise.key()), new Note(promise.key(), ""));
    if (promise.regretted()) {
      throw flow.abort("regretted");
    }
    return new Promised(child);
  }

  @Workflow
  public static Note note(Flow flow, Note note) {
    flow.label("parent", note.parent());
    flow.put(NOTES.at(note.key()), note);
    return note;
  }

  /** Asks, and has the oracle told if it stops waiting. */
  @Workflow
  public static Pleaded plead(Flow flow, Plea plea) {
    try {
      flow.call(
          Oracle.ASK.within(Duration.ofMillis(plea.timeoutMillis())).onCancel("withdraw"),
          new Oracle.Question("", ""));
      return new Pleaded(false);
    } catch (CallFailed e) {
      return new Pleaded(e.kind() == CallFailed.Kind.TIMED_OUT);
    }
  }
}
