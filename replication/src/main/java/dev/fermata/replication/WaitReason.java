package dev.fermata.replication;

import dev.fermata.core.port.Log;
import dev.fermata.replication.microraft.Engine;
import dev.fermata.replication.schema.Standing;
import dev.fermata.replication.schema.StopToken;
import java.util.List;

/** Says why a running replica cannot serve yet, in words for an operator. */
final class WaitReason {
  private static final String IF_STORE_IS_GONE =
      "If the store is gone for good, start all nodes without --token-store, and do what they then ask";

  private static final String OPERATOR_DECIDES =
      "so "
          + Log.Report.OPERATOR_DECIDES
          + ". Run 'fermata unsafe-trust-disk' for each node that is on the very disk that it last ran on, and not on a copy or an empty one";

  private WaitReason() {}

  /**
   * The reason, or an empty string if the replica can serve. {@code damage} is what its recovery
   * found.
   */
  static String reason(Guard guard, String damage) {
    Engine engine = guard.engine;
    String leader = engine.leader();
    if (guard.log.isStalled()) {
      return "its disk does not finish a write, so it counts as down";
    }
    DiskProof proof = guard.owner.proof();
    if (leader == null && (guard.lastMove.isAheadOfTheLog() || proof.isFromBeforeTheLastMove())) {
      return "by the token store, its disk is from before the group's last move; waiting to hear from the members that the group has now. If all their disks are lost, run 'fermata unsafe-trust-disk'";
    }
    if (leader == null
        && !guard.lastMove.trouble().isEmpty()
        && guard.elections.silentVoters().isEmpty()) {
      return "all replicas are up, and the token store must say whether the group has moved since (%s). %s"
          .formatted(guard.lastMove.trouble(), IF_STORE_IS_GONE);
    }
    if (guard.log.isProven()) {
      if (leader == null && proof.awaitsTheLastMove() && guard.elections.hasMajority()) {
        return "it has restarted and knows of no leader, so the token store must say whether the group has moved since (%s). %s"
            .formatted(proof.trouble(), IF_STORE_IS_GONE);
      }
      if (leader == null) {
        return election(guard);
      }
      if (guard.toldNonVoter) {
        return "catching up with %s, to become a voter".formatted(leader);
      }
      return guard.hasCaughtUp ? "" : "catching up with " + leader;
    }
    StopToken token = guard.log.ownToken();
    if (token != null && guard.owner.trust().awaitsStore()) {
      return "its disk is trusted, but the token store must give up its token. " + IF_STORE_IS_GONE;
    }
    if (guard.stopTokens.mayBeRedeemed() && guard.host.tokenStore() != null) {
      String trouble = guard.stopTokens.storeTrouble();
      return "it stopped cleanly; waiting for the token store"
          + (trouble.isEmpty() ? "" : " (" + trouble + ")")
          + (guard.admitsByMajority()
              ? ", or for a proven majority of the other replicas, or all of them"
              : ", or for all the other replicas")
          + ". If one is gone for good, start a blank node under its id";
    }
    String doubt =
        token == null
            ? doubt(guard.log.standing(), damage)
            : "the token that it left at its stop cannot be redeemed, so its disk may be an old copy";
    if (leader != null) {
      return "%s; catching up with %s, which must also hear from %s%s"
          .formatted(doubt, leader, neededForAdmission(guard), unheard(guard));
    }
    if (guard.isHeldAsLoneVoter()) {
      return doubt
          + ", and there is no other replica to ask. If this is the very disk that it last ran on, run 'fermata unsafe-trust-disk'. The only node of a cluster does not wait if it has no --seeds";
    }
    if (engine.isLoneVoter() && guard.log.standing() == Standing.LOST) {
      return doubt
          + ", and there is no other replica; restore its data folder, or run 'fermata unsafe-trust-disk' to go on with what it has";
    }
    return doubt + "; " + election(guard);
  }

  private static String neededForAdmission(Guard guard) {
    if (!guard.admitsByMajority()) {
      return "every other member";
    }
    return guard.engine.isVoter()
        ? "a proven majority"
        : "a proven majority, and every member that stays and is not long gone";
  }

  private static String unheard(Guard guard) {
    var others = guard.unheardByLeader.stream().filter(it -> !it.equals(guard.host.self)).toList();
    return others.isEmpty()
        ? ""
        : "; no word yet from %s. Bring each back, or start a blank node under the id of one that is gone for good"
            .formatted(String.join(", ", others));
  }

  private static String doubt(Standing standing, String damage) {
    if (!damage.isEmpty()) {
      return damage;
    }
    return standing == Standing.LOST
        ? "its disk has lost data"
        : "its machine has restarted or changed, so its disk may be an old copy";
  }

  private static String election(Guard guard) {
    if (!guard.engine.isVoter()) {
      return "waiting to hear from a leader";
    }
    if (guard.elections.isMostlyLost()) {
      return "most replicas have lost data; restore their disks, or run 'fermata unsafe-trust-disk' on the best one left";
    }
    boolean lacksProof = guard.elections.lacksOnlyProof();
    if (lacksProof && guard.lastMove.isUnknown() && guard.elections.silentVoters().isEmpty()) {
      return "all replicas are up, but too few can prove that their disks are current. The token store is too new to know whether the group has moved, "
          + OPERATOR_DECIDES;
    }
    List<String> awaited = lacksProof ? guard.elections.silentVoters() : List.of();
    if (lacksProof && guard.host.tokenStore() == null) {
      return "a majority is up, but too few can prove that their disks are current"
          + (awaited.isEmpty()
              ? ". "
              : "; no vote yet from %s. First bring each back, or start a blank node under the id of one that is gone for good. "
                  .formatted(String.join(", ", awaited)))
          + "There is no token store to ask, "
          + OPERATOR_DECIDES;
    }
    if (guard.engine.voters().size() == 2 && !guard.elections.missingVoters().isEmpty()) {
      return "the group was replacing a voter, and needs both of %s. If one is gone for good, start a blank node under its id"
          .formatted(String.join(" and ", guard.engine.voters()));
    }
    List<String> survivors = guard.quorums.survivors().getVotersList();

    List<String> silent =
        guard.elections.silentVoters().stream().filter(survivors::contains).toList();
    if (guard.quorums.isNamingUpheld() && survivors.size() - silent.size() < 2) {
      return "the token store has bound the group to %s, which stayed when others were away. It needs %s. If one is gone for good, start a blank node under its id"
          .formatted(String.join(" and ", survivors), String.join(" or ", silent));
    }
    if (!survivors.isEmpty() && (awaited.isEmpty() || guard.quorums.verdicts.isAwaited())) {
      return survivors.size() == 2
          ? "a voter stayed away, so a leader takes both of %s, proven or with the token store; or any two proven replicas and the token store; or all three"
              .formatted(String.join(" and ", survivors))
          : "two voters stayed away, so a leader takes three proven replicas, two of them among %s; or either of these and the token store; or all five"
              .formatted(String.join(", ", survivors));
    }
    List<String> needed = guard.elections.indispensableVoters();
    if (guard.engine.voters().size() == 4 && !needed.isEmpty()) {
      return "the group was replacing a voter, and half of its four are down or have lost data. It needs %s. If one is gone for good, start a blank node under its id"
          .formatted(String.join(" and ", needed));
    }
    if (!awaited.isEmpty()) {
      return "a majority is up, but too few can prove that their disks are current; no vote yet from %s. Bring each back, or start a blank node under the id of one that is gone for good"
          .formatted(String.join(", ", awaited));
    }
    List<String> missing = guard.elections.missingVoters();
    return "waiting for a leader, which takes a majority of proven replicas or all of them"
        + (missing.isEmpty() ? "" : "; no vote yet from " + String.join(", ", missing));
  }
}
