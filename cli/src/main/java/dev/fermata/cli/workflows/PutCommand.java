package dev.fermata.cli.workflows;

import dev.fermata.client.Transaction;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "put",
    description = "Puts tuples on a channel.",
    footer = {"%nExample:", "  fermata put stock i7 '{}' --count 100"})
public final class PutCommand implements Callable<Integer> {
  @Mixin private TupleOptions tuples = new TupleOptions();

  @Override
  public Integer call() {
    return tuples.run(
        new Transaction().put(tuples.channel, tuples.key, tuples.fields, tuples.count));
  }
}
