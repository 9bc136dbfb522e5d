package dev.fermata.replication;

import static dev.fermata.core.port.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fermata.core.port.Log;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.replication.host.Host;
import dev.fermata.replication.schema.Entry;
import dev.fermata.replication.schema.LogHead;
import dev.fermata.replication.schema.StateHead;
import dev.fermata.replication.store.Recovery;
import dev.fermata.replication.store.StateStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Implements the log port for one group. It exists before its {@link Replica}, because the state
 * machine is built at once but must not be called from inside {@code open}.
 */
final class LogHandle<C extends MessageLite, R> implements Log<C, R> {
  private final Host host;
  private final int group;
  private final List<String> initialMembers;
  private final Parser<C> commands;
  private final BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines;
  private final StateHead opened;
  private final Recovery recovery;
  private final Consumer<LogHead> erase;
  private final Filling filling;
  private @Nullable Replica<C, R> replica;
  private boolean retired;

  private boolean holdsLoneVoter;
  private @Nullable Consumer<@Nullable LastEntry> watcher;
  private ToLongFunction<Store> keepsAbove = _ -> Long.MAX_VALUE;

  LogHandle(
      Host host,
      int group,
      List<String> initialMembers,
      Parser<C> commands,
      BiFunction<Log<C, R>, Store, StateMachine<C, R>> machines,
      StateHead opened,
      Recovery recovery,
      Consumer<LogHead> erase) {
    this.host = host;
    this.group = group;
    this.initialMembers = initialMembers;
    this.commands = commands;
    this.machines = machines;
    this.opened = opened;
    this.recovery = recovery;
    this.erase = erase;
    this.filling = new Filling(host, group);
  }

  void start() {
    Applier<C, R> applier = applierOn(opened);
    host.loop.soon(
        () -> {
          if (!retired) {
            replica =
                new Replica<>(
                    host,
                    group,
                    initialMembers,
                    recovery,
                    filling,
                    applier,
                    this::applierOn,
                    keepsAbove,
                    this::tellWatcher);
            // The machine may have retired its group while the log was replayed.
            if (retired) {
              replica.close();
            } else {
              sweep(applier.store);
              if (holdsLoneVoter) {
                replica.trust().holdLoneVoter();
              }

              replica.start();
            }
          }
        });
  }

  /**
   * Deletes the group's other generations. They are known to be obsolete only if the disk gave a
   * saved state and a log that continues it. Otherwise one of them may be the real state.
   */
  private void sweep(StateStore store) {
    if (opened.getApplied().getIndex() == StateStore.GENESIS || !recovery.damage().isEmpty()) {
      host.disk.keepStates(group, opened.getGeneration());
    }
    store.sweep();
  }

  private Applier<C, R> applierOn(StateHead head) {
    return new Applier<>(host, group, head, commands, store -> machines.apply(this, store));
  }

  /** The replica, or null before it has started and after it has retired. */
  @Nullable Replica<C, R> running() {
    return retired ? null : replica;
  }

  private @Nullable ProposalBatcher<C, R> batcher() {
    return replica == null ? null : replica.batcher();
  }

  @Override
  public void propose(C command, Consumer<R> applied) {
    requireNonNull(batcher(), "only a leader may propose").propose(command, applied);
  }

  @Override
  public void confirm(Runnable confirmed) {
    requireNonNull(batcher(), "only a leader may confirm").confirm(confirmed);
  }

  @Override
  public long backlogBytes() {
    ProposalBatcher<C, R> batcher = batcher();
    return batcher == null ? 0 : batcher.backlogBytes();
  }

  @Override
  public boolean isShortOfMemory() {
    return host.backlog.isExhausted() && backlogBytes() > host.settings.batchBytes();
  }

  @Override
  public boolean wasHandedTheLead() {
    ProposalBatcher<C, R> batcher = batcher();
    return batcher != null && batcher.leadership.wasHandedOver();
  }

  @Override
  public long replicationLag() {
    ProposalBatcher<C, R> batcher = batcher();
    return batcher == null ? 0 : batcher.leadership.replicationLag();
  }

  @Override
  public boolean areVotersProvenExcept(List<String> excused) {
    ProposalBatcher<C, R> batcher = batcher();
    return batcher != null && batcher.leadership.areVotersProvenExcept(excused);
  }

  @Override
  public void fillsUntil(Predicate<Store> isWhole) {
    filling.goOnUntil(isWhole);
  }

  @Override
  public List<String> votersWithoutRoomFor(long bytes) {
    ProposalBatcher<C, R> batcher = batcher();
    return batcher == null ? List.of() : batcher.leadership.votersWithoutRoomFor(bytes);
  }

  @Override
  public long stateBytes() {
    return host.disk.stateBytes(group);
  }

  @Override
  public long quietMillis() {
    return replica == null ? 0 : replica.quietMillis();
  }

  @Override
  public @Nullable String leader() {
    return replica == null ? null : replica.leader();
  }

  @Override
  public Report report() {
    if (replica != null && !retired) {
      return replica.report();
    }
    var applied = opened.getApplied();
    return new Report(
        applied.getTerm(),
        null,
        List.copyOf(applied.getMembers().getVotersList()),
        List.copyOf(applied.getMembers().getLearnersList()),
        false,
        false,
        applied.getIndex(),
        retired ? "it has retired" : "reading its log",
        "",
        Map.of());
  }

  @Override
  public boolean isCatchingUp() {
    return replica != null && !retired && replica.isCatchingUp();
  }

  @Override
  public boolean lacksData() {
    return !retired && (replica == null || replica.lacksData());
  }

  @Override
  public boolean lacksRoom() {
    return replica != null && !retired && replica.lacksRoom();
  }

  @Override
  public @Nullable LastEntry lastEntry() {
    return replica == null || retired ? null : replica.lastEntry();
  }

  @Override
  public void watchLastEntry(Consumer<@Nullable LastEntry> newWatcher) {
    watcher = newWatcher;
    tellWatcher();
  }

  private void tellWatcher() {
    if (watcher != null) {
      watcher.accept(lastEntry());
    }
  }

  @Override
  public void moveTo(List<String> voters) {
    changeMembers(membershipChanger -> membershipChanger.moveTo(voters));
  }

  @Override
  public void confirmMove(Runnable confirmed) {
    ProposalBatcher<C, R> batcher = batcher();
    if (batcher != null) {
      batcher.confirmMove(confirmed);
    }
  }

  @Override
  public void repeatLastMove() {
    if (host.tokenStore() != null) {
      confirmMove(() -> {});
    }
  }

  @Override
  public void introduceToTokenStore() {
    ProposalBatcher<C, R> batcher = batcher();
    if (batcher != null && host.tokenStore() != null) {
      batcher.introduceToTokenStore();
    }
  }

  @Override
  public void noteDown(String voter) {
    changeMembers(membershipChanger -> membershipChanger.noteDown(voter));
  }

  @Override
  public void nameSuccessor(String node) {
    if (replica != null) {
      replica.nameSuccessor(node);
    }
  }

  @Override
  public void handOver(String node) {
    changeMembers(membershipChanger -> membershipChanger.handOver(node));
  }

  private void changeMembers(Consumer<MembershipChanger> request) {
    ProposalBatcher<C, R> batcher = batcher();
    if (batcher != null) {
      batcher.changeMembers(request);
    }
  }

  @Override
  public void setNewGroup(boolean isNew) {
    if (replica != null) {
      replica.trust().setNewGroup(isNew);
    }
  }

  @Override
  public void holdLoneVoter() {
    invariant(replica == null, "the replica of group %s has started already", group);
    holdsLoneVoter = true;
  }

  @Override
  public long appliedIndex() {
    return replica == null ? 0 : replica.appliedIndex();
  }

  @Override
  public void readApplied(long after, long upTo, Consumer<List<List<ByteString>>> then) {
    Objects.requireNonNull(replica)
        .readApplied(
            after + 1,
            upTo,
            entries -> then.accept(entries.stream().map(Entry::getCommandsList).toList()));
  }

  @Override
  public void keepsAbove(ToLongFunction<Store> index) {
    keepsAbove = index;
  }

  @Override
  public void trustDisk() {
    host.loop.soon(
        () -> {
          if (replica != null && !retired) {
            replica.trust().trustDisk();
          }
        });
  }

  @Override
  public void retire() {
    if (!retired) {
      retired = true;
      if (replica != null) {
        replica.close();
      }
      if (isAloneByItsDisk()) {
        host.disk.keepLog(group);
        host.disk.keepStates(group, 0);
      }
      erase.accept(replica == null ? recovery.remains() : replica.remains());
    }
  }

  /**
   * Whether the disk knows of no other voter. A lone voter leaves only by promoting another, so
   * this disk is an old copy, and no other node has what it may have committed since it was put
   * back.
   */
  private boolean isAloneByItsDisk() {
    return replica == null
        ? opened.getApplied().getMembers().getVotersList().equals(List.of(host.self))
        : replica.isLoneVoter();
  }
}
