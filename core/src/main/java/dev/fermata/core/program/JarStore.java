package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Chunk;
import dev.fermata.core.schema.ProgramCommand;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The chunks of JARs that one shard keeps. A chunk never changes, and is never removed. */
public final class JarStore {
  private static final byte CHUNKS = 0x40;

  private final Store store;

  public JarStore(Store store) {
    this.store = store;
  }

  public void apply(ProgramCommand command) {
    var chunk = command.getStore();
    store.put(key(chunk.getProgram(), chunk.getIndex()), chunk.toByteArray());
  }

  @Nullable Chunk find(ByteString program, int index) {
    var stored = store.get(key(program, index));
    return stored == null ? null : Stored.parse(Chunk.parser(), stored);
  }

  private static byte[] key(ByteString program, int index) {
    var key = ByteBuffer.allocate(1 + program.size() + Integer.BYTES);
    return key.put(CHUNKS).put(program.toByteArray()).putInt(index).array();
  }
}
