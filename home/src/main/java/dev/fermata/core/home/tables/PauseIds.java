package dev.fermata.core.home.tables;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Status;
import dev.fermata.core.tuple.Digests;
import java.util.HexFormat;

/**
 * Names one pause of one workflow, so that an operator's decision reaches no other. The name
 * follows from the status alone, so any node can work it out, also for a home of an earlier
 * release.
 */
public final class PauseIds {
  private static final int BYTES = 6;

  private PauseIds() {}

  /**
   * Empty if the workflow is not paused. Two pauses with one text differ in the count of resumes,
   * since a worker has loaded the workflow between them.
   */
  public static String of(Status status) {
    if (!status.hasPaused()) {
      return "";
    }
    var text =
        String.join(
            "\n",
            status.getWorkflow(),
            Long.toString(status.getStartedWallMillis()),
            Integer.toString(status.getResumes()),
            status.getPaused().getReason(),
            status.getPaused().getDetail());
    var digest = Digests.sha256(ByteString.copyFromUtf8(text));
    return HexFormat.of().formatHex(digest.substring(0, BYTES).toByteArray());
  }
}
