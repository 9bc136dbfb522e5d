package dev.fermata.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.HomeCommand;
import dev.fermata.core.schema.HomeResponse;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;

/** Wraps real replicas, and records each failure event that they meet, with its time. */
record EventRecorder(Loop loop, Logs real, BiConsumer<String, Long> notes) implements Logs {
  @Override
  public void create(int group, long bootstrapVersion, Runnable durable) {
    real.create(group, bootstrapVersion, durable);
  }

  @Override
  public void createLate(int group, long bootstrapVersion, long boot, Runnable durable) {
    real.createLate(group, bootstrapVersion, boot, durable);
  }

  @Override
  public long boot(long start) {
    return real.boot(start);
  }

  @Override
  public <C extends MessageLite, R> Log<C, R> open(
      int group,
      List<String> initialMembers,
      long bootstrapVersion,
      boolean bootstrap,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines) {
    return real.open(
        group,
        initialMembers,
        bootstrapVersion,
        bootstrap,
        commands,
        machines.andThen(it -> watch(it, group, !bootstrap)));
  }

  private void hear(HomeCommand command, HomeResponse response) {
    var append = command.getAppend();
    note("commit", command.getDecide().getDecision().hasPosition());
    note("conflict", command.getDecide().hasConflict());
    note("parking", append.getParked());
    note("resume", append.getResumes() > 0);
    note("rewind", append.getRewinds() > 0);
    note(append.getEnding().getReason(), append.hasEnding());
    note("timeout", command.hasExpire());
    note("reclaimed call", command.getReclaim().getCall().isEmpty() && hasCalls(response));
  }

  private static boolean hasCalls(HomeResponse response) {
    return response.getSends().getIntentsCount() > 0;
  }

  private void note(String what, boolean happened) {
    if (happened) {
      notes.accept(what, loop.millis());
    }
  }

  private <C, R> StateMachine<C, R> watch(StateMachine<C, R> machine, int group, boolean returned) {
    return new StateMachine<>() {
      private boolean leading;

      @Override
      public R apply(C command) {
        R result = machine.apply(command);
        if (leading
            && command instanceof Command shard
            && result instanceof HomeResponse response) {
          hear(shard.getHome(), response);
        }
        return result;
      }

      @Override
      public void save() {
        machine.save();
      }

      @Override
      public boolean savesAlike() {
        return machine.savesAlike();
      }

      @Override
      public void lead(long term) {
        leading = true;
        note(group == 0 ? "new control leader" : "new shard leader", term > 1);
        note("lead of a node that has caught up", returned);
        machine.lead(term);
      }

      @Override
      public void follow() {
        leading = false;
        machine.follow();
      }
    };
  }

  @Override
  public void connect(Wire wire) {
    real.connect(wire);
  }

  @Override
  public void receive(String node, int group, ByteString message) {
    real.receive(node, group, message);
  }

  @Override
  public void linkLost(String node) {
    real.linkLost(node);
  }
}
