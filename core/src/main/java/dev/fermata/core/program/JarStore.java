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

  public static boolean holds(byte[] key) {
    return key.length > 0 && key[0] == CHUNKS;
  }

  /** The whole JAR, or null if a chunk is missing. */
  public @Nullable ByteString read(ByteString program) {
    var jar = ByteString.EMPTY;
    for (int index = 0; ; index++) {
      var chunk = find(program, index);
      if (chunk == null) {
        return null;
      }
      jar = jar.concat(chunk.getData());
      if (chunk.getLast()) {
        return jar;
      }
    }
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
