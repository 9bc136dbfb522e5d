package dev.fermata.core.workflow.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;
import dev.fermata.core.workflow.ExecutionHarness;
import dev.fermata.core.workflow.FakeSpace;
import dev.fermata.core.workflow.SharedTypes.None;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EventPartsTest {
  record Page(int number, String text) {}

  static final class Reader {
    private Reader() {}

    @Workflow
    static int read(Flow flow, None none) {
      var pages = Channels.named("pages", Page.class).at("k");
      flow.sleep(Duration.ofSeconds(1));
      for (int n = 0; n < 5; n++) {
        flow.put(pages, new Page(n, "x".repeat(1_000_000)));
      }
      return flow.readAll(pages).size();
    }
  }

  @Test
  void aWorkerGoesOnFromAnyPartOfAnEvent() {
    var program = ExecutionHarness.load(Reader.class);
    var first = new ExecutionHarness(program, "read", new FakeSpace());
    assertThat(first.result()).isEqualTo("5");
    assertThat(first.length()).as("a sleep, and a match in two parts").isEqualTo(3);

    for (long until = 1; until <= first.length(); until++) {
      var next = new ExecutionHarness(program, first.history(0, until), new FakeSpace());
      assertThat(next.result()).isEqualTo("5");
      assertThat(next.length()).isEqualTo(3);
    }
  }
}
