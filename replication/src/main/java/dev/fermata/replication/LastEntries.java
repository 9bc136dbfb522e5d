package dev.fermata.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fermata.core.port.Log;
import dev.fermata.replication.schema.Fences;
import dev.fermata.replication.schema.Members;
import dev.fermata.replication.schema.Survivors;
import dev.fermata.replication.store.DurableLog;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Describes the end of a voter's log. It is asked after every message and tick, so it keeps what it
 * has worked out about the voters until they change.
 */
final class LastEntries {
  /** All that the description of the voters depends on. */
  private record Source(Members members, Survivors survivors, Fences fences, long incarnation) {}

  private final String self;
  private @Nullable Source source;
  private long membership;
  private List<Long> incarnations = List.of();
  private int place;

  LastEntries(String self) {
    this.self = self;
  }

  Log.LastEntry of(DurableLog log, Members members, Survivors survivors) {
    var now = new Source(members, survivors, log.fences(), log.incarnation());
    if (!now.equals(source)) {
      source = now;
      var voters = members.getVotersList().stream().sorted().toList();
      incarnations =
          voters.stream().map(it -> it.equals(self) ? log.incarnation() : log.fenceOf(it)).toList();
      place = voters.indexOf(self);
      // The voters' checksum is included, as rival leaders may have put different changes at one
      // index.
      long changedAt = Math.max(members.getIndex(), survivors.getIndex());
      membership =
          changedAt << Integer.SIZE
              | checksum(survivors.getVotersCount() > 0 ? survivors.getVotersList() : voters);
    }
    return new Log.LastEntry(log.lastTerm(), log.last(), membership, incarnations, place);
  }

  private static long checksum(List<String> names) {
    var checksum = new CRC32C();
    checksum.update(String.join("\n", names).getBytes(UTF_8));
    return checksum.getValue();
  }
}
