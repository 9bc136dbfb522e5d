package dev.fermata.verification.simulation.load;

import dev.fermata.core.feed.ChangeFeed;
import dev.fermata.core.rpc.Outcome;
import dev.fermata.core.schema.Position;
import dev.fermata.core.tuple.SerialOrder;
import dev.fermata.verification.history.Event;
import dev.fermata.verification.simulation.world.Check;
import dev.fermata.verification.simulation.world.Clients;
import dev.fermata.verification.simulation.world.CoveragePoint;
import dev.fermata.verification.simulation.world.SeededRandom;
import dev.fermata.verification.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/** Follows one channel's changes from the beginning, and records each page. Any node may answer. */
final class FeedReader {
  private final World world;
  private final Clients clients;
  private final SeededRandom random;
  private final String channel;
  private final int limit;
  private Position after = Position.getDefaultInstance();

  FeedReader(World world, Clients clients, String channel) {
    this.world = world;
    this.clients = clients;
    this.random = SeededRandom.of(world);
    this.channel = channel;
    this.limit = random.pick(List.of(1, 4, 1_000));
  }

  /** Goes on until this much time has passed and a page is empty. */
  void followFor(long millis) {
    readUntil(world.scheduler.millis() + millis);
  }

  /** In a cluster that was restored from before its position, it must be told to start again. */
  void resumeIn(Clients restored, Position backup) {
    if (SerialOrder.isBefore(backup, after)) {
      var request = new ChangeFeed.Request(channel, after, limit, 0);
      restored.<ChangeFeed.Page>retryUntilKnown(
          "changes after a lost position",
          (lane, then) -> lane.clientService().changes(request, then),
          outcome -> {
            if (!(outcome instanceof Outcome.Refused<?>(var why, _) && why == Outcome.Why.GONE)) {
              world.fail(Check.EXACT_BACKUP, "%s was met with %s".formatted(request, outcome));
            }
          });
    }
  }

  private void readUntil(long endMillis) {
    long waitMillis = Math.clamp(endMillis - world.scheduler.millis(), 0, random.scale(1, 2_000));
    var request = new ChangeFeed.Request(channel, after, limit, waitMillis);
    clients.<ChangeFeed.Page>expectSuccess(
        "the changes of " + channel,
        (lane, then) -> lane.clientService().changes(request, then),
        page -> {
          record(page);
          if (!page.commits().isEmpty() || waitMillis > 0) {
            clients.later("a reader of changes", random.scale(1, 200), () -> readUntil(endMillis));
          }
        });
  }

  private void record(ChangeFeed.Page page) {
    var changes = new ArrayList<Event.Change>();
    for (var commit : page.commits()) {
      world.reach(CoveragePoint.CHANGE_READ);
      for (var delta : commit.getDeltasList()) {
        changes.add(
            new Event.Change(
                SerialOrder.text(commit.getPosition()),
                commit.getWorkflow(),
                delta.getChannel().getKey(),
                delta.getTuple().toStringUtf8(),
                delta.getChange()));
      }
    }
    world.record(
        new Event.ChangePage(
            channel, SerialOrder.text(after), SerialOrder.text(page.next()), changes));
    after = page.next();
  }
}
