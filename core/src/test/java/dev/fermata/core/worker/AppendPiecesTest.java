package dev.fermata.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Append;
import dev.fermata.core.schema.CallFacts;
import org.junit.jupiter.api.Test;

class AppendPiecesTest {
  /** A migration may replay the journal after any piece. */
  @Test
  void noPieceOfAJournalIsStoredBeforeItsCutOffTimersAreKnown() {
    var timer = CallFacts.newBuilder().setCall(ByteString.copyFromUtf8("old")).setCutOff(true);
    var call = CallFacts.newBuilder().setCall(ByteString.copyFromUtf8("new"));
    var whole = Append.newBuilder();
    whole
        .getProgressBuilder()
        .addFacts(timer)
        .addFacts(call)
        .addIntentsBuilder()
        .setCall(call.getCall())
        .setRequest(ByteString.copyFrom(new byte[9 << 20]));

    var pieces = AppendPieces.of(whole.build());

    assertThat(pieces.get(0).getProgress().getFactsList()).containsExactly(timer.build());
    assertThat(pieces.get(1).getProgress().getFactsList()).containsExactly(call.build());
    assertThat(pieces.get(1).getProgress().getIntentsCount()).isOne();
  }
}
