package dev.fermata.core.workflow;

import com.google.protobuf.TextFormat;
import dev.fermata.core.schema.Intent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Words all in which the endings of two replays differ. */
final class CommitDifference {
  private CommitDifference() {}

  static String between(Replay old, Replay changed) {
    var gone = new ArrayList<>(linesOf(old));
    var text = new StringBuilder();
    for (var line : linesOf(changed)) {
      if (!gone.remove(line)) {
        text.append("It would now ").append(line).append('\n');
      }
    }
    gone.forEach(line -> text.append("It would no longer ").append(line).append('\n'));
    return text.toString();
  }

  /** All that it commits or stops with, as sorted lines in which nothing is cut short. */
  private static List<String> linesOf(Replay replay) {
    var lines = new ArrayList<String>();
    var stop = replay.stop();
    var commit = replay.commit();
    if (stop != null) {
      lines.add("stop as %s %s".formatted(stop.getReason(), stop.getDetail()));
    } else if (commit != null) {
      lines.add("return " + commit.result().toStringUtf8());
      for (var it : commit.deltas()) {
        var channel = it.getChannel();
        lines.add(
            "%s %d × %s on %s at %s"
                .formatted(
                    it.getChange() < 0 ? "take" : "put",
                    Math.abs(it.getChange()),
                    it.getTuple().toStringUtf8(),
                    channel.getName(),
                    channel.getKey()));
      }
      var actions = commit.actions();
      for (var it : actions.getWorkflowsList()) {
        var input = it.getInput().toStringUtf8();
        lines.add("start %s as %s with %s".formatted(it.getType(), it.getWorkflow(), input));
      }
      Stream.concat(actions.getCallsList().stream(), actions.getParticipantsList().stream())
          .map(CommitDifference::wholly)
          .forEach(lines::add);
      actions.getConfirmsList().forEach(it -> lines.add("confirm event " + it.getEvent()));
    }
    return lines.stream().sorted().toList();
  }

  private static String wholly(Intent call) {
    var http = TextFormat.printer().emittingSingleLine(true).printToString(call.getHttp());
    return "call %s %s%s"
        .formatted(Descriptions.subject(call), http, call.getRequest().toStringUtf8());
  }
}
