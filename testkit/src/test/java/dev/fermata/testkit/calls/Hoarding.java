package dev.fermata.testkit.calls;

import dev.fermata.api.Channels;
import dev.fermata.api.Flow;
import dev.fermata.api.Operation;
import dev.fermata.api.Workflow;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Workflows that each hold much, in one way. */
public final class Hoarding {
  public record Doc(String text) {}

  public record Report(long dueMillis, String text) {}

  public record Gated(String gate, String key) {}

  public record Filing(String key, int bytes) {}

  private static final Channels<Doc> DOCS = Channels.named("docs", Doc.class);
  private static final Channels<Doc> APPROVALS = Channels.named("approvals", Doc.class);

  private static final Operation<Doc, Doc> PAY = Operation.of("bank", "pay", Doc.class);
  private static final Operation<Doc, Doc> STORE = Operation.of("archive", "store", Doc.class);

  private Hoarding() {}

  @Workflow
  public static int due(Flow flow, Report report) {
    flow.sleep(Duration.between(flow.now(), Instant.ofEpochMilli(report.dueMillis())));
    return report.text().length();
  }

  @Workflow
  public static String file(Flow flow, Filing filing) {
    flow.put(DOCS.at(filing.key()), new Doc("x".repeat(filing.bytes())));
    return "filed";
  }

  @Workflow
  public static String approve(Flow flow, Filing filing) {
    flow.put(APPROVALS.at(filing.key()), new Doc("yes"));
    return "approved";
  }

  @Workflow
  public static int review(Flow flow, Filing filing) {
    var doc = flow.take(DOCS.at(filing.key()));
    flow.take(APPROVALS.at(filing.key()));
    return doc.text().length();
  }

  /** Ends only if somebody else takes the document that it has read. */
  @Workflow
  public static String guard(Flow flow, Filing filing) {
    if (!flow.readAll(DOCS.at(filing.key())).isEmpty()) {
      flow.read(APPROVALS.at("never"));
    }
    return "gone";
  }

  @Workflow
  public static String split(Flow flow, Filing filing) {
    flow.read(APPROVALS.at(filing.key()));
    for (int i = 0; i < 4; i++) {
      flow.startAfterCommit("part", new Doc("x".repeat(filing.bytes())));
    }
    return "split";
  }

  /** Sleeps until it is due, and counts the documents at a key. */
  @Workflow
  public static long audit(Flow flow, Report report) {
    flow.sleep(Duration.between(flow.now(), Instant.ofEpochMilli(report.dueMillis())));
    return flow.count(DOCS.at(report.text()));
  }

  /** Counts the documents at a key, and once it is due, reads at its own id and sleeps again. */
  @Workflow
  public static long earlyAudit(Flow flow, Report report) {
    long count = flow.count(DOCS.at(report.text()));
    flow.sleep(Duration.between(flow.now(), Instant.ofEpochMilli(report.dueMillis())));
    count += flow.count(DOCS.at(flow.id()));
    flow.sleep(Duration.ofSeconds(1));
    return count;
  }

  /** Sends five requests side by side. */
  @Workflow
  public static String upload(Flow flow, Filing filing) {
    flow.forkEach(
            List.of(1, 2, 3, 4, 5),
            (branch, i) -> branch.call(STORE.keyed(), new Doc(i + "x".repeat(filing.bytes()))))
        .join();
    return "uploaded";
  }

  @Workflow
  public static String pay(Flow flow, Filing filing) {
    flow.call(PAY.keyed().within(Duration.ofSeconds(30)), new Doc("x".repeat(filing.bytes())));
    return "paid";
  }

  @Workflow
  public static long gatedAudit(Flow flow, Gated gated) {
    flow.read(APPROVALS.at(gated.gate()));
    return flow.count(DOCS.at(gated.key()));
  }

  @Workflow
  public static String gatedFile(Flow flow, Gated gated) {
    flow.read(APPROVALS.at(gated.gate()));
    flow.put(DOCS.at(gated.key()), new Doc("x"));
    return "filed";
  }

  @Workflow
  public static String lateApprove(Flow flow, Report report) {
    flow.sleep(Duration.between(flow.now(), Instant.ofEpochMilli(report.dueMillis())));
    flow.put(APPROVALS.at(report.text()), new Doc("yes"));
    return "approved";
  }

  @Workflow
  public static int part(Flow flow, Doc part) {
    return part.text().length();
  }
}
