package dev.fermata.cli.contract;

import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;

/** Makes many calls after its commit. */
final class Faxes {
  record Page(int number) {}

  private static final Operation<Page, Page> SEND = Operation.of("fax", "send", Page.class);

  private Faxes() {}

  @Workflow
  static int fax(Flow flow, Page last) {
    for (int page = 1; page <= last.number; page++) {
      flow.callAfterCommit(SEND, new Page(page));
    }
    return last.number;
  }
}
