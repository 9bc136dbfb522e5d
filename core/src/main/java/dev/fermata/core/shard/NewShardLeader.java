package dev.fermata.core.shard;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Server;
import dev.fermata.core.schema.Census;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.CopyProgress;
import dev.fermata.core.schema.CopyStep;
import dev.fermata.core.schema.Request;
import dev.fermata.core.schema.Response;
import dev.fermata.core.schema.SplitCommand;
import dev.fermata.core.view.Views;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a shard that owns no keys yet, and logs the steps of the copy from its parent. Other
 * requests wait, and pass to the ordinary leader that {@code activated} starts.
 */
final class NewShardLeader implements Server {
  private static final Logger LOG = LoggerFactory.getLogger(NewShardLeader.class);
  private static final int POLLS = 20;

  private final Shard shard;
  private final Runnable activated;
  private final Map<Long, Runnable> early = new HashMap<>();

  /** The copy and the sequence number of the step that was proposed last. */
  private CopyProgress last = CopyProgress.getDefaultInstance();

  private List<String> withoutRoom = List.of();
  private boolean closed;

  NewShardLeader(Shard shard, Runnable activated) {
    this.shard = shard;
    this.activated = activated;
  }

  @Override
  public void serve(Request request, Consumer<Response> reply) {
    var response = Response.newBuilder();
    if (request.hasCensus()) {
      reply.accept(response.setCensus(Census.newBuilder().addAllWithoutRoom(withoutRoom)).build());
    } else if (request.hasCopy() && request.getFormat() > shard.router.format()) {
      LOG.info("shard {}: the resharding waits until it runs its parent's release", shard.number);
      reply.accept(response.setCopy(CopyProgress.getDefaultInstance()).build());
    } else if (request.hasCopy()) {
      serve(request.getCopy(), POLLS, progress -> reply.accept(response.setCopy(progress).build()));
    }
  }

  void close() {
    closed = true;
  }

  /**
   * Proposes a step of the copy. The first step waits until every voter is proven. A voter whose
   * disk is in doubt counts as lost, so the shard could not survive another loss. It does not wait
   * for a lost node that nothing replaces, which may never return. If that does return, its replica
   * counts as far as its others do.
   */
  private void serve(CopyStep step, int pollsLeft, Consumer<CopyProgress> reply) {
    if (closed) {
      return;
    }
    if (step.hasActivate()) {
      // Only copy steps can follow this index before the activation, and a restore ignores them.
      var placed = step.toBuilder();
      if (step.getArchive().getFirstImage().hasImage()) {
        placed
            .getArchiveBuilder()
            .getFirstImageBuilder()
            .getImageBuilder()
            .setIndex(shard.log.appliedIndex() + 1);
      }
      proposeInOrder(placed.build(), reply);
    } else if (step.getSequence() > 0 || areVotersReady()) {
      proposeIfThereIsRoom(step, reply);
    } else if (pollsLeft > 0) {
      shard.loop.after(
          shard.loop.timings().rpc().retryPauseMillis, () -> serve(step, pollsLeft - 1, reply));
    } else {
      reply.accept(CopyProgress.getDefaultInstance());
    }
  }

  /** Refuses a copy that would not fit on some voter's disk, or that has used up its room. */
  private void proposeIfThereIsRoom(CopyStep step, Consumer<CopyProgress> reply) {
    withoutRoom = shard.log.votersWithoutRoomFor(step.getBytes());
    if (withoutRoom.isEmpty()) {
      proposeInOrder(step, reply);
    } else {
      LOG.warn(
          "shard {}: the resharding waits until there is more room on the disks of {}",
          shard.number,
          withoutRoom);
      reply.accept(CopyProgress.getDefaultInstance());
    }
  }

  private boolean areVotersReady() {
    var lost = Views.lostVoters(shard.router.view(), Groups.ofShard(shard.number));
    return shard.log.areVotersProvenExcept(lost);
  }

  /** Steps that are sent side by side may overtake each other, so an early one waits a moment. */
  private void proposeInOrder(CopyStep step, Consumer<CopyProgress> reply) {
    long sequence = step.getSequence();
    Runnable propose =
        () -> {
          last = CopyProgress.newBuilder().setCopy(step.getCopy()).setSteps(sequence).build();
          propose(step, reply);
          release(sequence + 1);
        };
    boolean isEarly = step.getCopy() == last.getCopy() && sequence > last.getSteps() + 1;
    if (isEarly && !step.hasActivate() && early.putIfAbsent(sequence, propose) == null) {
      shard.loop.after(shard.loop.timings().rpc().retryPauseMillis, () -> release(sequence));
    } else {
      propose.run();
    }
  }

  private void release(long sequence) {
    var waiting = early.remove(sequence);
    if (waiting != null && !closed) {
      waiting.run();
    }
  }

  private void propose(CopyStep step, Consumer<CopyProgress> reply) {
    shard.log.propose(
        Command.newBuilder().setSplit(SplitCommand.newBuilder().setCopy(step)).build(),
        progress -> {
          if (step.hasActivate() && shard.owned.shards() == 0) {
            LOG.error("Shard {} has lost the data of its split. Restore a backup", shard.number);
            return;
          }
          reply.accept((CopyProgress) progress);
          if (shard.owned.shards() > 0 && !closed) {
            activated.run();
          }
        });
  }
}
