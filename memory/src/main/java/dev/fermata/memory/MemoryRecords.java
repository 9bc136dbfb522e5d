package dev.fermata.memory;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.port.NodeRecords;
import dev.fermata.core.schema.NodeRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's own records, which outlive its process for as long as the test keeps them. */
public final class MemoryRecords implements NodeRecords {
  private final Map<String, byte[]> records = new HashMap<>();

  @Override
  public byte @Nullable [] read(String name) {
    return records.get(name);
  }

  @Override
  public void write(String name, byte[] value) {
    records.put(name, value);
  }

  /** The id of the cluster that the node has joined, or "". */
  public String cluster() {
    try {
      return NodeRecord.parseFrom(records.getOrDefault("node", new byte[0])).getView().getCluster();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A copy of the records as they are now. */
  public MemoryRecords copy() {
    var copy = new MemoryRecords();
    copy.records.putAll(records);
    return copy;
  }
}
