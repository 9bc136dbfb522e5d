package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.journal.NameNote;
import org.junit.jupiter.api.Test;

class NotesTest {
  /** The other program's lambda of that name was another, whose fork a rewind had cut off. */
  @Test
  void aProgramsOwnNameForAForkComesBeforeThatOfAnEarlierProgram() {
    var notes = new Notes(true, true);
    var earlier = fork(1, "earlier!");
    var own = fork(2, "its own!");
    notes.add(earlier);
    notes.add(own);

    assertThat(notes.namesOf(own)).containsExactly(own.getName(), earlier.getName());
  }

  private static NameNote fork(int program, String name) {
    var note = NameNote.newBuilder().setScope(1).setSite(2).setContent(3);
    return note.setProgram(program).setName(ByteString.copyFromUtf8(name)).build();
  }
}
