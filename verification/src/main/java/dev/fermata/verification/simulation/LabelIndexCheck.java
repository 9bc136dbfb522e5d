package dev.fermata.verification.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.fermata.core.home.state.WorkflowTable;
import dev.fermata.core.port.Key;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Status;
import dev.fermata.core.schema.WorkflowRecord;
import dev.fermata.core.tuple.Namespace;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;

/** Compares a shard's index of labels with its records. It has its own account of the keys. */
final class LabelIndexCheck {
  private static final int TABLE = 0x7d;

  private LabelIndexCheck() {}

  static List<String> differences(Contents shard) {
    var spare = new LinkedHashSet<>(shard.records().keySet());
    spare.removeIf(key -> key.byteAt(0) != TABLE);
    var differences = new ArrayList<String>();
    shard
        .records()
        .forEach(
            (key, value) -> {
              if (WorkflowTable.isRecord(key.toByteArray())) {
                var record = Stored.parse(WorkflowRecord.parser(), value.toByteArray());
                for (var entry :
                    record.getUnindexed() ? List.<ByteString>of() : keysOf(record.getStatus())) {
                  if (!spare.remove(entry)) {
                    differences.add("lacks " + readable(entry));
                  }
                }
              }
            });
    spare.forEach(entry -> differences.add("has " + readable(entry)));
    return differences;
  }

  private static List<ByteString> keysOf(Status status) {
    int running = status.hasPaused() ? 1 : 0;
    int ended = status.getEnding().getCommitted() ? 2 : 3;
    byte[] section = {(byte) (status.hasEnding() ? ended : running)};
    return listsOf(status)
        .map(list -> list.andRaw(section))
        .map(list -> list.and(Long.MAX_VALUE - Math.max(0, status.getStartedWallMillis())))
        .map(time -> ByteString.copyFrom(time.andRaw(status.getWorkflow().getBytes(UTF_8)).bytes()))
        .toList();
  }

  /** The same table has the plain lists of all namespaces but the default one. */
  private static Stream<Key> listsOf(Status status) {
    var namespace = Namespace.of(status.getWorkflow());
    var labels = status.getReport().getLabelsList().stream();
    if (namespace.isDefault()) {
      return labels.map(label -> Key.of(TABLE).and(label.getName()).and(label.getValue()));
    }
    return Stream.concat(Stream.of(""), labels.map(it -> " " + it.getName() + "=" + it.getValue()))
        .map(label -> Key.of(TABLE).and("").and(namespace.name() + label));
  }

  private static String readable(ByteString key) {
    return key.toStringUtf8().replaceAll("[^\\w-]+", " ");
  }
}
