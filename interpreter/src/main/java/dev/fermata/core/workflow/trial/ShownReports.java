package dev.fermata.core.workflow.trial;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.MigrationBaseline;
import dev.fermata.core.schema.MigrationQuestion;
import dev.fermata.core.schema.SelfReport;
import dev.fermata.core.workflow.Execution;
import dev.fermata.core.workflow.Keys;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares the labels and the progress of two programs, since somebody may reply to those. Wherever
 * a reply can have come, the new one must show what the old one has. It may add labels of other
 * names, and a progress if there was none, since nobody can have replied to those.
 */
final class ShownReports {
  /** Stands for the event of the reply that the workflow waits for. */
  static final long NEXT_REPLY = -1;

  private static final long AT_REST = -2;
  private static final long ALL_ALONG = -3;
  private static final String PROGRESS = "";

  private final Execution execution;
  private final MigrationBaseline old;
  private final boolean isOld;
  private final Set<String> names;
  private final Map<Long, Long> atReplies = new TreeMap<>();
  private final Map<String, Long> atHome;
  private boolean hasShownThat;

  /** A hash of each change of the report along the journal, and of the event that followed it. */
  private long allAlong;

  private SelfReport lastReport = SelfReport.getDefaultInstance();
  private long lastShown;

  ShownReports(Execution execution, MigrationQuestion migration) {
    this.execution = execution;
    old = migration.getBaseline();
    isOld = migration.getBaselineOnly();
    names = new TreeSet<>(old.getReportNamesList());
    atHome = byName(migration.getHistory().getReport());
    hasShownThat = atHome.isEmpty();
    execution.interpreter().reporter().afterAChange =
        () -> hasShownThat = hasShownThat || present().entrySet().containsAll(atHome.entrySet());
  }

  /** A reply can be put or sent at any event, and be taken under a later report. */
  void noteEvent(long event) {
    var report = execution.interpreter().reporter().report();
    if (!report.equals(lastReport)) {
      lastReport = report;
      learnNames();
      long shown = hashOfKnownNames();
      allAlong = shown == lastShown ? allAlong : Keys.mix(Keys.mix(allAlong, event), shown);
      lastShown = shown;
    }
  }

  void noteReply(long event) {
    learnNames();
    atReplies.put(event, hashOfKnownNames());
  }

  void addTo(MigrationBaseline.Builder baseline) {
    if (baseline.getReplayed() && !execution.hasFailed()) {
      noteReply(AT_REST);
      atReplies.put(ALL_ALONG, allAlong);
    }
    baseline.putAllReportsAtReplies(atReplies).addAllReportNames(names);
    baseline.setLacksShownReport(baseline.getReplayed() && !hasShownThat);
  }

  /** Whether a reply that has come, or is awaited, would count for another report. */
  boolean differAtAReply() {
    return atReplies.entrySet().stream()
        .anyMatch(
            it -> old.getReportsAtRepliesOrDefault(it.getKey(), it.getValue()) != it.getValue());
  }

  /**
   * Whether a reply that is still to be taken may be to a report that the new program lacks: it has
   * never shown the home's report, replaces it, or has shown another at some event.
   */
  boolean differBeforeALaterReply() {
    long atRest = hashOfKnownNames();
    return (!hasShownThat && !old.getLacksShownReport())
        || old.getReportsAtRepliesOrDefault(ALL_ALONG, allAlong) != allAlong
        || (!atHome.isEmpty() && old.getReportsAtRepliesOrDefault(AT_REST, atRest) != atRest);
  }

  private void learnNames() {
    if (isOld) {
      names.addAll(present().keySet());
    }
  }

  private long hashOfKnownNames() {
    var present = present();
    present.keySet().retainAll(names);
    return present.values().stream().mapToLong(Long::longValue).sum();
  }

  private Map<String, Long> present() {
    return byName(execution.interpreter().reporter().report());
  }

  private static Map<String, Long> byName(SelfReport report) {
    var hashes = new HashMap<String, Long>();
    for (var label : report.getLabelsList()) {
      var text = ByteString.copyFromUtf8(label.getName() + "=" + label.getValue());
      hashes.merge(label.getName(), Keys.hash(text), Long::sum);
    }
    if (!report.getProgress().isEmpty()) {
      hashes.put(PROGRESS, Keys.hash(report.getProgress()));
    }
    return hashes;
  }
}
