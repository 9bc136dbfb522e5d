package dev.fermata.cli.backup;

import dev.fermata.core.backup.RestoreProgress;
import dev.fermata.core.home.machine.Home;
import dev.fermata.core.home.state.HistoryPages;
import dev.fermata.core.home.state.ImageConverter;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Command;
import dev.fermata.core.schema.Extract;
import dev.fermata.core.schema.Extracted;
import dev.fermata.core.schema.Piece;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.space.channel.Tables;
import dev.fermata.core.tuple.Namespace;
import dev.fermata.memory.MemoryStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The workflows of one shard of a backup, in memory. */
final class ShardImage {
  private final Store store = new MemoryStore();
  private final RestoreProgress progress = new RestoreProgress(store);
  private long time;

  void load(Piece piece) {
    var converter = new ImageConverter(store);
    progress.load(piece, converter::written, this::applyCommands);
    converter.save();
  }

  private void applyCommands(Piece piece) {
    time = Math.max(time, piece.getTime());
    if (piece.getCommandsCount() == 0) {
      return;
    }
    var home = new Home(store);
    for (var bytes : piece.getCommandsList()) {
      var command = Stored.parse(Command.parser(), bytes.toByteArray());
      time = Math.max(time, command.getTime());
      if (command.hasHome()) {
        var _ = home.apply(command.getHome(), time);
      }
    }
    home.save();
  }

  /** The ids of the workflows that have a program, and have not ended. */
  List<String> running() {
    var ids = new ArrayList<String>();
    store.scan(
        WorkflowTable.firstRecord(),
        WorkflowTable.endOfRecords(),
        (key, value) -> {
          var record = Stored.parse(WorkflowRecord.parser(), value);
          if (!record.getStatus().hasEnding() && !record.getStart().getProgram().isEmpty()) {
            ids.add(WorkflowTable.idOfRecord(key));
          }
          return true;
        });
    return ids;
  }

  /** The stored names of the channels that have tuples, and are outside {@code default}. */
  Set<String> channelsOfNamespaces() {
    var names = new HashSet<String>();
    store.scan(
        Tables.CHANNELS.bytes(),
        Tables.CHANNELS.end(),
        (key, _) -> {
          var name = Tables.CHANNELS.partsAfter(key).text();
          if (!Namespace.DEFAULT.owns(name)) {
            names.add(name);
          }
          return true;
        });
    return names;
  }

  /** A workflow's whole history, as a migration would fetch it. */
  Extracted extract(String id) {
    var workflow = new WorkflowTable(store).find(id);
    var page =
        HistoryPages.extract(
            workflow, Extract.newBuilder().setWorkflow(id).setForMigration(true).build());
    var whole = page.toBuilder();
    while (page.hasNext()) {
      page = HistoryPages.extract(workflow, page.getNext());
      whole.mergeHistory(page.getHistory());
    }
    return whole.build();
  }
}
