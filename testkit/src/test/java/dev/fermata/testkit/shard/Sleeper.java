package dev.fermata.testkit.shard;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** Waits for a timer, a tuple and an outside answer at once. */
public final class Sleeper {
  public record Note(int n) {}

  static final Channels<Note> MAIL = Channels.named("mail", Note.class);
  static final Operation<Note, Note> APPROVE = Operation.of("approver", "approve", Note.class);

  private Sleeper() {}

  @Workflow
  public static Note sleep(Flow flow, Note note) {
    var letter = flow.fork(branch -> branch.take(MAIL.at("box" + note.n())));
    var approval = flow.fork(branch -> branch.call(APPROVE, note));
    flow.sleep(Duration.ofMinutes(2));
    return new Note(letter.join().n() + approval.join().n());
  }
}
