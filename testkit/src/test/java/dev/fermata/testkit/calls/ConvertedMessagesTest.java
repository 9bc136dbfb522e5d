package dev.fermata.testkit.calls;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.HomeRequest;
import dev.fermata.core.workflow.binding.Encoder;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A workflow of an earlier release's encoding runs only once it has been converted. */
class ConvertedMessagesTest {
  @Test
  void aWorkflowThatHasHadAMessageIsConvertedAndEnds(@TempDir Path folder) {
    var versions = new Versions(folder);
    versions.members =
        "static final Mailbox<Note, Note> BUYER = Mailbox.of(\"buyer\", Note.class, Note.class);";
    versions.start("return flow.receive(BUYER).body().text();");
    var start = HomeRequest.newBuilder();
    start.setStart(versions.extract().getHistory().getStart());
    start.getStartBuilder().setWorkflow("old").setEncoding(Encoder.VERSION - 1);
    var send = HomeRequest.newBuilder();
    var message = send.getSendBuilder().setWorkflow("old").setMailbox("buyer").setId("1");
    message.setProgram(start.getStart().getProgram());
    message.setBody(ByteString.copyFromUtf8("{\"text\":\"yes\"}"));

    // A conversion that is always refused would be repeated while virtual time stands still.
    long before = versions.cluster.commands;
    versions.cluster.onProposal(
        _ -> assertThat(versions.cluster.commands - before).isLessThan(100));
    var router = versions.cluster.lane().router();
    var _ = router.askHome("old", start, _ -> router.askHome("old", send, _ -> {}));
    versions.cluster.pass(Duration.ofSeconds(5));

    assertThat(versions.cluster.result("old")).isEqualTo("yes");
  }
}
