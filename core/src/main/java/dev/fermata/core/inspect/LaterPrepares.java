package dev.fermata.core.inspect;

import com.google.protobuf.ByteString;
import dev.fermata.core.archive.ArchiveReader;
import dev.fermata.core.home.state.Notices;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Answer;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.service.IdempotencyKeys;
import dev.fermata.core.service.Prepares;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The prepares that a cluster made after one recovery point, and whose confirm or release no
 * service is known to have accepted. A cluster that is restored to that point knows nothing of
 * them, so an operator must end them.
 *
 * @param isComplete false if the archive lacks a part of the later log, which may have others
 */
public record LaterPrepares(List<Open> open, boolean isComplete) {
  /** The names are as stored, with their namespaces. */
  public record Open(String workflow, String service, String operation, String idempotencyKey) {}

  /** Reads the archive's log from this cut to its end. It blocks. */
  public static LaterPrepares after(ArchiveCut cut, ArchiveReader reader) {
    Set<ByteString> restored = new HashSet<>();
    Map<ByteString, Open> byEnding = new LinkedHashMap<>();
    boolean isComplete =
        reader.readLogAfter(
            cut,
            known -> preparesOf(parse(known)).forEach(it -> restored.add(it.getCall())),
            later -> {
              var command = parse(later);
              var workflow = command.getAppend().getWorkflow();
              preparesOf(command)
                  .filter(it -> !restored.contains(it.getCall()))
                  .forEach(it -> byEnding.put(Notices.keyFor(it.getCall()), open(workflow, it)));
              command.getInput().getAnswersList().stream()
                  .filter(it -> it.getKind() == Answer.Kind.VALUE)
                  .forEach(it -> byEnding.remove(it.getCall()));
            });
    return new LaterPrepares(List.copyOf(byEnding.values()), isComplete);
  }

  private static HomeCommand parse(ByteString command) {
    return Stored.parse(Command.parser(), command.toByteArray()).getHome();
  }

  private static Stream<Intent> preparesOf(HomeCommand command) {
    return command.getAppend().getProgress().getIntentsList().stream()
        .filter(it -> it.hasPrepares() && Prepares.leavesATrace(it));
  }

  private static Open open(String workflow, Intent prepare) {
    return new Open(
        workflow, prepare.getService(), prepare.getOperation(), IdempotencyKeys.of(prepare));
  }
}
