package dev.fermata.verification.known;

import dev.fermata.api.Flow;
import dev.fermata.api.Workflow;

final class OldTenders {
  private OldTenders() {}

  @Workflow
  static boolean tender(Flow flow, Tenders.Way way) {
    return Tenders.tender(flow, way, Tenders.OLD);
  }
}
