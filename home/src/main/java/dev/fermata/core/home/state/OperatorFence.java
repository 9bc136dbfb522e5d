package dev.fermata.core.home.state;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Position;
import dev.fermata.core.schema.Stamp;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.SerialOrder;
import org.jspecify.annotations.Nullable;

/**
 * What a workflow remembers of its operators' requests, so that a late or repeated one undoes
 * nothing.
 *
 * @param stamp that of the last request
 * @param command a digest of that request's command
 * @param inVain whether that was about undelivered calls, and found none
 * @param migrationRefused the latest stamp of a request whose migration was refused
 */
public record OperatorFence(
    Position stamp, ByteString command, boolean inVain, @Nullable Position migrationRefused) {
  static OperatorFence of(WorkflowRecord record) {
    return new OperatorFence(
        record.getStamp(),
        record.getStampedCommand(),
        record.getStampedInVain(),
        record.hasMigrationRefused() ? record.getMigrationRefused() : null);
  }

  public OperatorFence after(Position newStamp, ByteString newCommand, boolean wasInVain) {
    return new OperatorFence(newStamp, newCommand, wasInVain, migrationRefused);
  }

  public boolean refusesMigration(Stamp asked) {
    return migrationRefused != null
        && (asked.getUndated() || !SerialOrder.isBefore(migrationRefused, asked.getPosition()));
  }

  OperatorFence refusingMigrations(Position upTo) {
    var latest = migrationRefused == null ? upTo : SerialOrder.later(migrationRefused, upTo);
    return new OperatorFence(stamp, command, inVain, latest);
  }

  void writeTo(WorkflowRecord.Builder record) {
    if (!command.isEmpty()) {
      record.setStamp(stamp).setStampedCommand(command).setStampedInVain(inVain);
    }
    if (migrationRefused != null) {
      record.setMigrationRefused(migrationRefused);
    }
  }
}
