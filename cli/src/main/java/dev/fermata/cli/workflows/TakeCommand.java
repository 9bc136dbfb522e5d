package dev.fermata.cli.workflows;

import dev.fermata.client.Transaction;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "take",
    description =
        "Takes tuples off a channel. It never waits: if there are too few, it takes none and fails.",
    footer = {"%nExample:", "  fermata take reservations i7 '{\"order\": \"po-17\"}'"})
public final class TakeCommand implements Callable<Integer> {
  @Mixin private TupleOptions tuples = new TupleOptions();

  @Override
  public Integer call() {
    return tuples.run(
        new Transaction()
            .take(
                tuples.owner.namespace,
                tuples.channel,
                tuples.requiredKey(),
                tuples.fields,
                tuples.count));
  }
}
