package dev.fermata.core.space.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.core.schema.Contender;
import dev.fermata.core.schema.Find;
import dev.fermata.core.schema.Part;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.Row;
import dev.fermata.core.schema.SpaceRequest;
import dev.fermata.core.schema.Turn;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;

/** Workflows that all commit at once, and handle their conflicts as a worker does. */
final class ContendingWorkflows {
  /** Observes the space, and hands over what to commit, or null to abort. */
  interface Program {
    void run(String workflow, Consumer<@Nullable Part> then);
  }

  final SpaceHarness rig;
  long committed;
  long aborted;
  long attempts;
  long rewinds;
  int maxConflicts;
  private int started;

  ContendingWorkflows(SpaceHarness rig) {
    this.rig = rig;
  }

  /** Starts a workflow, whose part may have been observed long ago. */
  void start(@Nullable Part observed, Program program, Runnable ended) {
    var contender = Contender.newBuilder().setWorkflow("w" + started++).setSince(rig.loop.millis());
    var member = new Member(contender, program, ended);
    if (observed == null) {
      member.observe(null);
    } else {
      member.attempt(observed);
    }
  }

  /** Lets time pass until all have ended, and says how long that took. */
  long finish() {
    long began = rig.loop.millis();
    assertThat(rig.loop.runUntil(() -> committed + aborted == started, 1_000_000))
        .as("all ended")
        .isTrue();
    long took = rig.loop.millis() - began;
    rig.loop.runFor(20);
    return took;
  }

  void find(Pattern pattern, String taker, Consumer<List<Row>> then) {
    var find = Find.newBuilder().setPattern(pattern).setCopies(1).setTaker(taker);
    rig.ask(
        rig.router.shardOf(pattern.getChannel().getKey()),
        SpaceRequest.newBuilder().setFind(find),
        response -> then.accept(response.getFound().getRowsList()));
  }

  private final class Member {
    final Contender.Builder contender;
    final Program program;
    final Runnable ended;

    Member(Contender.Builder contender, Program program, Runnable ended) {
      this.contender = contender;
      this.program = program;
      this.ended = ended;
    }

    void observe(@Nullable Part turn) {
      program.run(
          contender.getWorkflow(),
          part -> {
            if (part != null) {
              attempt(part);
              return;
            }
            if (turn != null) {
              ask(turn, true, _ -> {});
            }
            ended.run();
            aborted++;
          });
    }

    void attempt(Part whole) {
      attempts++;
      Consumer<SpaceHarness.Ended> then =
          result -> {
            if (result.position() != null) {
              ended.run();
              committed++;
            } else {
              contender.setConflicts(contender.getConflicts() + 1);
              maxConflicts = Math.max(maxConflicts, contender.getConflicts());
              queue(whole, result.refused());
            }
          };
      rig.loop.after(rig.latency(), () -> rig.commit(contender.build(), whole, then));
    }

    void queue(Part whole, Part refused) {
      ask(
          refused,
          false,
          granted -> {
            if (granted) {
              check(whole, refused);
            } else {
              queue(whole, refused);
            }
          });
    }

    void check(Part whole, Part turn) {
      rig.snapshots.check(
          whole.getClaimsList(),
          (_, stale) -> {
            if (stale.isEmpty()) {
              attempt(whole);
            } else {
              rewinds++;
              observe(turn);
            }
          },
          Assertions::fail);
    }

    void ask(Part part, boolean done, Consumer<Boolean> granted) {
      var turn =
          Turn.newBuilder()
              .setContender(contender)
              .setPart(part)
              .setDone(done)
              .setWaitMillis(10_000);
      rig.ask(
          part.getShard(),
          SpaceRequest.newBuilder().setTurn(turn),
          it -> granted.accept(it.getTurn().getGranted()));
    }
  }
}
