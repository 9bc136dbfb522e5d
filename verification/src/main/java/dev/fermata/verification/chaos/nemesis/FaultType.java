package dev.fermata.verification.chaos.nemesis;

import static dev.fermata.verification.history.Event.Fault.Kind.CRASH;
import static dev.fermata.verification.history.Event.Fault.Kind.FREEZE;

import dev.fermata.verification.history.Event.Fault;
import java.io.IOException;
import java.util.Locale;

/** Every fault that the {@link Nemesis} can inject. */
public enum FaultType {
  KILL(CRASH, Need.NOTHING, Crashes::kill),
  STOP(CRASH, Need.NOTHING, Crashes::stop),
  PAUSE(FREEZE, Need.NOTHING, Crashes::freeze),
  /** It counts as a crash, since a freeze would excuse a call that is sent too late. */
  STARVE(CRASH, Need.NOTHING, Crashes::starve),
  SUCCESSOR(CRASH, Need.NOTHING, Crashes::killSuccessorToo),
  MAJORITY(FREEZE, Need.NOTHING, Crashes::takeMajority),
  REBOOT(CRASH, Need.NOTHING, Crashes::rebootAll),
  ISOLATE(FREEZE, Need.FIREWALL, Partitions::isolate),
  ONE_WAY(FREEZE, Need.FIREWALL, Partitions::oneWay),
  PARTIAL(FREEZE, Need.FIREWALL, Partitions::partial),
  SPLIT(FREEZE, Need.FIREWALL, Partitions::split),
  STRAND(FREEZE, Need.FIREWALL, Partitions::strandLeader),
  WIPE(CRASH, Need.NOTHING, Disks::wipe),
  ROLL_BACK(CRASH, Need.NOTHING, Disks::rollBack),
  FULL_DISK(CRASH, Need.MOUNTS, Disks::fill),
  EMPTY_TRAP(FREEZE, Need.FIREWALL, Disks::trapWithEmptyDisk),
  OLD_TRAP(FREEZE, Need.FIREWALL, Disks::trapWithOldDisk),
  ADD(CRASH, Need.NOTHING, Moves::add),
  DRAIN(CRASH, Need.NOTHING, Moves::drain),
  STAY_DOWN(CRASH, Need.NOTHING, Moves::stayDownUntilRebuilt),
  RESHARD(CRASH, Need.NOTHING, Moves::reshard);

  enum Need {
    NOTHING,
    MOUNTS,
    FIREWALL
  }

  interface Action {
    String applyTo(Testbed testbed) throws IOException;
  }

  final Fault.Kind kind;
  final Need need;

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  final Action action;

  FaultType(Fault.Kind kind, Need need, Action action) {
    this.kind = kind;
    this.need = need;
    this.action = action;
  }

  /** Its name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
