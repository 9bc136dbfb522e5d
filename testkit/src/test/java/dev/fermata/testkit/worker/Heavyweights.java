package dev.fermata.testkit.worker;

import dev.fermata.api.Channel;
import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Is;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Workflows that come close to several of their limits in one step. */
final class Heavyweights {
  record None() {}

  record Page(int number, String text) {}

  static final int PAGE_BYTES = 1_000_000;
  static final Channel<Page> PAGES = Channels.named("pages", Page.class).at("k");
  static final Channel<None> GATE = Channels.named("gate", None.class).at("k");
  static final Operation<Page, None> FILE =
      Operation.<Page, None>of("docs", "file", None.class).keyed();

  private Heavyweights() {}

  static Page page(int number) {
    return new Page(number, "x".repeat(PAGE_BYTES));
  }

  /** Its requests are in the checkpoint too. */
  @Workflow
  static int callsWithACheckpointDue(Flow flow, None none) {
    var filed =
        flow.forkEach(List.of(1, 2, 3, 4, 5, 6, 7, 8), (branch, n) -> branch.call(FILE, page(n)));
    var nothing = flow.privateChannel(None.class);
    for (int i = 0; i < 1_100; i++) {
      flow.tryTake(nothing);
    }
    flow.take(GATE);
    return filed.join().size();
  }

  /** What it has read is in its journal, its checkpoint and its claims. */
  @Workflow
  static int readsAndWaits(Flow flow, None none) {
    int pages = flow.readAll(PAGES).size();
    flow.take(GATE);
    return pages;
  }

  @Workflow
  static String readsAndCommits(Flow flow, None none) {
    int pages = flow.readAll(PAGES).size();
    flow.put(GATE, none);
    for (int n = 0; n < 4; n++) {
      flow.callAfterCommit(FILE, page(n));
    }
    return page(pages).text();
  }

  /** Each pattern fetches the same page anew. */
  @Workflow
  static int rereads(Flow flow, None none) {
    int reads = 0;
    while (reads < 40) {
      flow.read(PAGES.where(Page::number, Is.between(0, reads++)));
    }
    return reads;
  }

  /** Each branch fetches the same page anew, and waits in vain for a second one. */
  @Workflow
  static int rewaits(Flow flow, None none) {
    return flow.forkEach(
            IntStream.range(0, 40).boxed().toList(),
            (branch, last) ->
                branch
                    .await(
                        PAGES.where(Page::number, Is.between(0, last)).read(2),
                        Duration.ofSeconds(5))
                    .isPresent())
        .join()
        .size();
  }

  @Workflow(readOnly = true)
  static int report(Flow flow, None none) {
    var began = flow.now();
    int pages = flow.readAll(PAGES).size();
    flow.call(FILE, new Page(pages, began.toString()));
    return pages;
  }
}
