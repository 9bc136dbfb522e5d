package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Query;
import dev.fermata.core.schema.Read;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceCommand;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.SpaceResponse;
import dev.fermata.core.schema.Verdict;
import dev.fermata.core.space.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a read waits for, on a leader whose log applies nothing. */
class DecidedHoldsTest implements SpaceLeader.Host {
  private final SpaceHarness rig = new SpaceHarness(1, 1);
  private final Space space = new Space(new CountingStore());
  private final SpaceLeader leader =
      new SpaceLeader(space, rig.loop, rig.scheduler, rig.router, rig::nextPosition, this);
  private final List<Runnable> unconfirmed = new ArrayList<>();
  private final List<Long> counts = new ArrayList<>();

  @Test
  void itShowsTheCommitsBelowItBeforeTheyAreApplied() {
    hold(1, 1);
    hold(2, 10);
    readAt(5);
    confirmAll();
    settle(1, Messages.position(4));
    assertThat(counts).isEmpty();

    settle(2, Messages.position(6));

    assertThat(counts).containsExactly(1L);
  }

  @Test
  void itDoesNotTrustAnAbortThatIsNotLogged() {
    hold(1, 1);
    readAt(5);
    confirmAll();

    settle(1, null);

    assertThat(counts).isEmpty();
  }

  @Test
  void itWaitsForItsConfirmationButNotForHoldsThatCameMeanwhile() {
    readAt(5);
    hold(1, 1);
    rig.loop.runFor(10);
    assertThat(counts).isEmpty();

    confirmAll();

    assertThat(counts).containsExactly(0L);
  }

  @Test
  void aLinearizableFindNeedsAConfirmationAndPassesNoHold() {
    var responses = new ArrayList<SpaceResponse>();
    var find = Find.newBuilder().setPattern(Messages.pattern("n/k", "*")).setLinearizable(true);
    var request = SpaceRequest.newBuilder().setFind(find).build();
    leader.serve(request, 0, responses::add);
    hold(1, 1);
    leader.serve(request, 0, responses::add);
    assertThat(responses).isEmpty();

    confirmAll();
    rig.loop.runFor(60_000);

    assertThat(responses).extracting(SpaceResponse::hasFound).containsExactly(true, false);
    assertThat(responses.getLast().getChecked().getHeldUp()).isTrue();
  }

  /**
   * A put at 4 and a take at 6 never leave the channel empty, in whichever order they are applied.
   */
  @Test
  void aLinearizableFindSeesNoGapBetweenTwoCommits() {
    hold(1, 1);
    apply(1, 1);
    hold(2, -1);
    var responses = new ArrayList<SpaceResponse>();
    var find = Find.newBuilder().setPattern(Messages.pattern("n/k", "*")).setLinearizable(true);
    leader.serve(SpaceRequest.newBuilder().setFind(find).build(), 0, responses::add);
    confirmAll();

    hold(3, 1);
    apply(2, 6);
    confirmAll();
    apply(3, 4);

    assertThat(responses).singleElement().matches(it -> it.getFound().getRowsCount() == 1);
  }

  private void apply(int attempt, long position) {
    space.apply(Messages.settle(Messages.attempt(0, attempt), Messages.position(position)), 0);
    rig.loop.runFor(10);
  }

  @Override
  public void propose(SpaceCommand command, Consumer<Verdict> applied) {}

  @Override
  public void confirm(Runnable confirmed) {
    unconfirmed.add(confirmed);
  }

  private void confirmAll() {
    var due = List.copyOf(unconfirmed);
    unconfirmed.clear();
    due.forEach(Runnable::run);
    rig.loop.runFor(10);
  }

  private void hold(int attempt, int copies) {
    var part = Part.newBuilder().addDeltas(Messages.delta("n/k", "{}", copies)).build();
    space.apply(Messages.prepare(Messages.attempt(0, attempt), part), 0);
  }

  private void settle(int attempt, @Nullable Position position) {
    var settle = Messages.settle(Messages.attempt(0, attempt), position).getSettle();
    leader.serve(SpaceRequest.newBuilder().setSettle(settle).build(), 0, _ -> {});
    rig.loop.runFor(10);
  }

  private void readAt(long position) {
    var query = Query.newBuilder().setPattern(Messages.pattern("n/k", "*"));
    var read =
        Read.newBuilder().setPosition(Messages.position(position)).setQuery(query).setLimit(9);
    leader.serve(
        SpaceRequest.newBuilder().setRead(read).build(),
        0,
        it -> counts.add(it.getPage().getRowsList().stream().mapToLong(Row::getCount).sum()));
  }
}
