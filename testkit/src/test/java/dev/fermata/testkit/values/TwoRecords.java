package dev.fermata.testkit.values;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import java.time.Duration;

/** A program that handles the same tuples with a narrow record and a wide one. */
final class TwoRecords {
  record Job(String name) {}

  record Summary(String id) {}

  record Customer(String id, String email) {}

  record Letter(int number, Summary to) {}

  static final Customer ANN = new Customer("ann", "ann@example.org");
  static final Channels<Summary> SUMMARIES = Channels.named("customers", Summary.class);
  static final Channels<Customer> CUSTOMERS = Channels.named("customers", Customer.class);

  private TwoRecords() {}

  @Workflow
  static String work(Flow flow, Job job) {
    Channel<Summary> here = SUMMARIES.at("here");
    Channel<Summary> there = SUMMARIES.at("there");
    switch (job.name()) {
      case "read", "move in full" -> flow.put(here, flow.take(here));
      case "staged" -> {
        flow.put(CUSTOMERS.at("new"), ANN);
        flow.put(there, flow.take(SUMMARIES.at("new")));
      }
      case "staged and changed" -> {
        flow.put(CUSTOMERS.at("new"), ANN);
        flow.put(there, new Summary(flow.take(SUMMARIES.at("new")).id() + "e"));
      }
      case "again and again" -> {
        for (int i = 0; i < 3; i++) {
          flow.put(here, flow.take(here.exactly(new Summary("ann"))));
        }
      }
      case "cancelled" -> {
        var loser =
            flow.spawn(
                branch -> {
                  branch.put(here, branch.take(here));
                  branch.take(here);
                  branch.sleep(Duration.ofDays(2));
                });
        flow.sleep(Duration.ofDays(1));
        loser.cancel();
        flow.put(there, new Summary("bob"));
      }
      case "twice" -> {
        var summary = flow.take(here);
        flow.put(here, summary);
        flow.put(here, summary);
      }
      case "look too early" -> {
        flow.put(there, flow.take(here));
        flow.put(CUSTOMERS.at("archive"), flow.take(CUSTOMERS.at("there")));
      }
      case "wait too early" -> {
        flow.put(there, flow.take(here));
        flow.take(CUSTOMERS.at("there").where(Customer::email, ANN.email()));
      }
      case "replace a look-alike" -> {
        flow.take(SUMMARIES.at("bare"));
        flow.put(SUMMARIES.at("bare"), flow.take(here));
        return "";
      }
      case "replace a look-alike inside another" -> {
        var letters = Channels.named("letters", Letter.class).at("");
        flow.take(letters);
        flow.put(letters, new Letter(1, flow.take(here)));
        return "";
      }
      case "put inside a look-alike elsewhere" -> {
        var letters = Channels.named("letters", Letter.class);
        flow.take(letters.at(""));
        flow.put(letters.at("sent"), new Letter(1, flow.take(here)));
        return "";
      }
      case "look before the take" -> {
        flow.put(there, new Summary("ann"));
        flow.read(CUSTOMERS.at("there"));
        flow.take(here);
        return "";
      }
      default -> throw new IllegalArgumentException(job.name());
    }
    var seen = flow.read(CUSTOMERS.at("here"));
    if (job.name().equals("move in full")) {
      flow.put(CUSTOMERS.at("there"), flow.take(CUSTOMERS.at("here")));
    }
    return seen.email();
  }
}
