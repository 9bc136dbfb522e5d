package dev.fermata.cli.workflows;

import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Client;
import dev.fermata.client.RefusedException;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "retry",
    description = {
      "Resumes paused workflows from an idempotent call that has used up its attempts. The call is sent"
          + " again under its key, and what followed its failure is run again.",
      "It fails if one that was named is not paused, or has no such call."
    },
    footer = {"%nExamples:", "  fermata retry po-17", "  fermata retry --all --call bank/pay"})
public final class RetryCommand implements Callable<Integer> {
  private static final int AT_ONCE = 32;
  private static final int NO_SUCH_CALL = 409;

  record Report(long retried, long leftAlone) {}

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Option(
      names = "--call",
      description =
          "SERVICE, SERVICE/OPERATION or an Idempotency-Key. One named workflow may do without.")
  private @Nullable String call;

  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  private long retried;
  private long leftAlone;

  @Override
  public Integer call() {
    if (selection.isBulk() && (call == null || call.isEmpty())) {
      throw new IllegalArgumentException("Say with --call which service or operation is back.");
    }
    try (var client = cluster.connect()) {
      if (!selection.isBulk()) {
        selection.ids(client, true).forEach(id -> requirePaused(client, id));
      }
      selection
          .chosen(client, true)
          .gather(
              Gatherers.mapConcurrent(AT_ONCE, chosen -> isMeant(chosen) && retry(client, chosen)))
          .forEachOrdered(this::count);
      var others =
          leftAlone == 0 ? "" : " %,d had no such call, or another pause.".formatted(leftAlone);
      output.print(
          new Report(retried, leftAlone), _ -> "Retried %,d.%s%n".formatted(retried, others));
      selection.requireComplete();
      return leftAlone == 0 || selection.isBulk() ? 0 : 1;
    }
  }

  private static void requirePaused(Client client, String id) {
    if (client.status(id).paused() == null) {
      throw new IllegalStateException(Table.text(id) + " is not paused.");
    }
  }

  /** Somebody's pause by hand is not ended in passing. */
  private boolean isMeant(Selection.Chosen chosen) {
    return !selection.isBulk() || selection.namesReason() || "failed".equals(chosen.pausedAs());
  }

  private boolean retry(Client client, Selection.Chosen chosen) {
    try {
      return client.admin().retry(chosen.id(), call, chosen.condition()).tookEffect();
    } catch (RefusedException e) {
      if (selection.isBulk() && e.status() == NO_SUCH_CALL) {
        return false;
      }
      throw e;
    }
  }

  private void count(boolean wasRetried) {
    if (wasRetried) {
      retried++;
    } else {
      leftAlone++;
    }
  }
}
