package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.client.Client;
import dev.fermata.client.Status;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "resume",
    description = {
      "Lets paused workflows run again, on the program that they have. One whose trouble is still"
          + " there is paused again. To give it a fix, use 'fermata migrate'.",
      "One that is paused as restored, key-expired, already-sent or id-taken may then repeat a call with side effects. So --all"
          + " leaves those out, unless that is the --reason.",
      "--waive and --accept hold for one pause. For a named workflow, that is the one which --pause names."
          + " With --all, it is whichever pause each workflow is in when it is listed.",
      "It fails if one that was named has ended, or is not in that pause."
    },
    footer = {
      "%nExamples:",
      "  fermata resume po-17",
      "  fermata resume po-18 --waive --pause 9f2c41d07be3",
      "  fermata resume po-19 --accept --pause 07a1c9e45d12",
      "  fermata resume --all --reason runaway"
    })
public final class ResumeCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;
  private static final Set<String> MAY_REPEAT_A_DEED =
      Set.of("restored", "key-expired", "already-sent", "id-taken");
  private static final String CONFLICT = "conflict";

  /**
   * @param leftPaused how many are still paused, by their reason
   */
  record Report(long resumed, long ended, long notPaused, Map<String, Long> leftPaused) {}

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Option(
      names = "--waive",
      description =
          "Resumes only those that are paused as conflict, and lets them go on without the calls of earlier runs that they leave out. Those calls are not undone, so sort them out with their services. One whose match has changed"
              + " since a reply runs again from that match, without the messages that have come since.")
  private boolean waive;

  @Option(
      names = "--accept",
      description =
          "Resumes only those whose pause offers it, and lets them commit with the changed values"
              + " that the pause names. The replies that they have had then count for those values.")
  private boolean accept;

  @Option(
      names = "--pause",
      paramLabel = "PAUSE",
      description =
          "With --waive or --accept: the pause that you have read, as 'fermata show' names it.")
  private @Nullable String pause;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long resumed;
  private long ended;
  private long notPaused;
  private final Map<String, Long> leftPaused = new TreeMap<>();

  @Override
  public Integer call() {
    requireOneDecisionAboutOnePause();
    try (var client = cluster.connect()) {
      selection
          .chosen(client, true)
          .filter(this::isMeant)
          .gather(Gatherers.mapConcurrent(AT_ONCE, chosen -> resume(client, chosen)))
          .forEachOrdered(this::count);
      output.print(new Report(resumed, ended, notPaused, leftPaused), _ -> text());
      selection.requireComplete();
      return selection.isBulk() || (pause == null ? ended == 0 : resumed > 0) ? 0 : 1;
    }
  }

  private void requireOneDecisionAboutOnePause() {
    if (waive && accept) {
      throw new ParameterException(
          spec.commandLine(), "Give either --waive or --accept, but not both.");
    } else if (pause != null && !((waive || accept) && selection.namesOne())) {
      throw new ParameterException(
          spec.commandLine(), "--pause needs --waive or --accept, and exactly one workflow.");
    } else if (pause == null && (waive || accept) && !selection.isBulk()) {
      throw new ParameterException(
          spec.commandLine(),
          "Read the pause with 'fermata show', and give its id with --pause. The workflow may have"
              + " been paused anew, over other values.");
    }
  }

  private boolean isMeant(Selection.Chosen chosen) {
    var reason = chosen.pausedAs();
    if ((waive || accept) && reason != null && !reason.equals(CONFLICT)) {
      leftPaused.merge(reason, 1L, Long::sum);
      return false;
    }
    if (reason == null || selection.namesReason() || !MAY_REPEAT_A_DEED.contains(reason)) {
      return true;
    }
    leftPaused.merge(reason, 1L, Long::sum);
    return false;
  }

  private Status resume(Client client, Selection.Chosen chosen) {
    var meant = pause == null ? chosen.pause() : pause;
    if (waive) {
      return client.admin().waive(chosen.id(), meant, chosen.labels());
    } else if (accept) {
      return client.admin().accept(chosen.id(), meant, chosen.labels());
    }
    return client.admin().resume(chosen.id(), chosen.condition());
  }

  private void count(Status status) {
    var paused = status.paused();
    if (status.tookEffect()) {
      resumed++;
    } else if (paused != null) {
      leftPaused.merge(paused.reason(), 1L, Long::sum);
    } else if (status.running()) {
      notPaused++;
    } else {
      ended++;
    }
  }

  private String text() {
    var text = new StringBuilder("Resumed %,d.".formatted(resumed));
    if (ended > 0) {
      text.append(" %,d had ended.".formatted(ended));
    }
    if (notPaused > 0) {
      text.append(" %,d had no pause.".formatted(notPaused));
    }
    var advice =
        accept
            ? "Those are in another pause, or have nothing to accept. See their status."
            : waive
                ? "Those are in another pause, or have nothing to waive. See their status."
                : "Name them, or that --reason.";
    leftPaused.forEach(
        (reason, count) ->
            text.append(" %,d left paused as %s. %s".formatted(count, reason, advice)));
    return text + "\n";
  }
}
