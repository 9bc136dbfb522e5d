package dev.fermata.core.workflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.schema.journal.Events;
import dev.fermata.core.schema.journal.Finding;
import dev.fermata.core.schema.journal.SavedChannels;
import dev.fermata.core.schema.journal.SeenCopies;
import dev.fermata.core.space.Bounds;
import dev.fermata.core.tuple.Limits;
import dev.fermata.core.tuple.MultisetHash;
import dev.fermata.core.tuple.Patterns;
import dev.fermata.core.workflow.matching.OwnChannels;
import dev.fermata.core.workflow.matching.Want;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts that an earlier release made, which have no hash of their tuples. */
class OldCountsTest {
  private static final Program PROGRAM = ExecutionHarness.load(JobCounter.class);

  private final FakeSpace space = new FakeSpace().with("jobs", 1, 5);

  private record Root(int number) implements OwnChannels.Observer {
    @Override
    public boolean isWithin(int branch) {
      return branch == number;
    }
  }

  @Test
  void aCountOfAnEarlierReleaseIsFalseOnceItsTupleIsReplacedByAMalformedOne() {
    var channels = new OwnChannels("w", false);
    var count = new Want(1, Want.Verb.COUNT, Patterns.any(Limits.channel("jobs", "")), true, 0);
    var one = SeenCopies.newBuilder().setCopies(1).setSeen(1);
    var finding = Finding.newBuilder().setAlternative(1).setCount(1);
    channels.apply(finding.addFloors(one).addCeilings(one).build(), List.of(count), new Root(0), 0);
    var junk = new MultisetHash();
    junk.add(ByteString.copyFromUtf8("{\"size\":\"large\"}"), 1);

    assertThat(channels.claims().all())
        .as("the claims of a count without a hash")
        .anyMatch(it -> Bounds.of(it).includesNone(Bounds.exactly(junk.countFor(it.getPattern()))));
  }

  @Test
  void aCountThatComesOutTheSameRepeatsNoDeedAndRestartsNoTimer() throws Exception {
    var run = replayedWithoutHashes("count", () -> {});

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.settle()).isInstanceOf(Pause.Returned.class);
    assertThat(run.result()).isEqualTo("5");
    assertThat(run.sent).isEmpty();
    assertThat(run.rewindIfStale()).isFalse();
  }

  @Test
  void theNewCountLeavesOutAMalformedTuple() throws Exception {
    var run = replayedWithoutHashes("count", () -> {});
    space.with("jobs", 1, 4).with("jobs", -1, 1);

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.result()).isEqualTo("4");
    assertThat(run.sent).noneMatch(Ledger::isDeed);
  }

  @Test
  void aReadOnlyWorkflowWhoseCountWasRightKeepsItsSnapshot() throws Exception {
    var run = replayedWithoutHashes("report", () -> {});

    assertThat(run.execution.claims()).isEmpty();
    assertThat(run.finish().getPosition().getCounter()).isEqualTo(1);
  }

  @Test
  void aReadOnlyWorkflowThatCountedAMalformedTupleRunsAgain() throws Exception {
    var run = replayedWithoutHashes("report", () -> space.with("jobs", 1, 4).with("jobs", -1, 1));

    assertThat(run.rewindIfStale()).isTrue();
    assertThat(run.result()).isEqualTo("4");
    assertThat(run.finish().getPosition().getCounter()).isEqualTo(2);
    assertThat(run.sent).noneMatch(Ledger::isDeed);
    assertThat(run.execution.claims()).isEmpty();
  }

  @Test
  void aSnapshotInACheckpointIsDoubtedOnlyIfAnEarlierReleaseSavedIt() {
    var old = SavedChannels.newBuilder();
    old.getSnapshotBuilder().setCounter(1);

    assertThat(restored(old.build()).hasRestoredOldCount()).isTrue();
    assertThat(restored(restored(old.build()).save()).hasRestoredOldCount()).isFalse();
  }

  @Test
  void aCountInACheckpointIsDoubtedOnlyIfAnEarlierReleaseSavedIt() {
    var jobs = Patterns.any(Limits.channel("jobs", ""));
    var old = SavedChannels.newBuilder();
    old.addClaimsBuilder().setFirstEvent(7).getClaimBuilder().setPattern(jobs).setMin(5).setMax(5);
    assertThat(restored(old.build()).hasRestoredOldCount()).isTrue();

    var current = restored(old.setCountsClaimHashes(true).build());
    assertThat(restored(current.save()).hasRestoredOldCount()).isFalse();
    assertThat(restored(SavedChannels.getDefaultInstance()).hasRestoredOldCount()).isFalse();
  }

  private static OwnChannels restored(SavedChannels saved) {
    var channels = new OwnChannels("w", false);
    channels.restore(saved);
    return channels;
  }

  /** Returns a replay, up to its commit, of a workflow whose call and timer have been answered. */
  private ExecutionHarness replayedWithoutHashes(String type, Runnable upgrade)
      throws InvalidProtocolBufferException {
    var old = new ExecutionHarness(PROGRAM, type, space);
    assertThat(old.result()).isEqualTo("5");
    var history = old.history(0, old.length()).toBuilder();
    for (var segment : history.getSegmentsBuilderList()) {
      var events = Events.parseFrom(segment.getEvents()).toBuilder();
      events.getEventsBuilderList().stream()
          .filter(it -> it.hasFinding())
          .forEach(it -> it.getFindingBuilder().clearHash());
      segment.setEvents(events.build().toByteString());
    }
    upgrade.run();
    space.now++;
    var run = new ExecutionHarness(PROGRAM, history.build(), space);
    assertThat(run.result()).isEqualTo("5");
    return run;
  }
}
