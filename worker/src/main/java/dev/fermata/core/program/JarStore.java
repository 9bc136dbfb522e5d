package dev.fermata.core.program;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.schema.Chunk;
import dev.fermata.core.schema.ProgramCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of JARs that one shard keeps. A chunk never changes, and stays until the {@link
 * JarCollector} removes its JAR.
 */
public final class JarStore {
  private static final byte CHUNKS = 0x40;

  /**
   * These two hold versions of the view, which mean nothing in another cluster. So they lie below
   * the keys that a backup holds.
   */
  private static final byte UPLOADED_IN = 0x08;

  private static final byte[] CLOSED_IN = {0x09};

  private final Store store;

  public JarStore(Store store) {
    this.store = store;
  }

  public void apply(ProgramCommand command) {
    switch (command.getKindCase()) {
      case STORE -> {
        put(command.getStore());
        raise(uploadKey(command.getStore().getProgram()), command.getVersion());
      }
      case FENCE -> raise(CLOSED_IN, command.getVersion());
      case REMOVE -> {
        if (uploadedIn(command.getRemove()) < command.getVersion()) {
          remove(command.getRemove());
        }
      }
      case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version");
    }
  }

  /** Applies another cluster's command. Only its chunks count: this one collects for itself. */
  public void restore(ProgramCommand command) {
    if (command.hasStore()) {
      put(command.getStore());
    }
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

  /** The oldest view by which this shard's leader may judge that a program is open. */
  public long closedIn() {
    return version(CLOSED_IN);
  }

  /** The latest view in which an upload of this program began, or 0. */
  long uploadedIn(ByteString program) {
    return version(uploadKey(program));
  }

  @Nullable Chunk find(ByteString program, int index) {
    var stored = store.get(key(program, index));
    return stored == null ? null : Stored.parse(Chunk.parser(), stored);
  }

  /** The first program with any chunk here whose hash follows this one, or an empty hash. */
  ByteString next(ByteString after) {
    ByteString[] found = {ByteString.EMPTY};
    store.scan(
        after.isEmpty() ? new byte[] {CHUNKS} : endOf(after),
        new byte[] {CHUNKS + 1},
        (key, _) -> {
          found[0] = ByteString.copyFrom(key, 1, key.length - 1 - Integer.BYTES);
          return false;
        });
    return found[0];
  }

  private void put(Chunk chunk) {
    store.put(key(chunk.getProgram(), chunk.getIndex()), chunk.toByteArray());
  }

  private void remove(ByteString program) {
    var keys = new ArrayList<byte[]>();
    store.scan(key(program, 0), endOf(program), (key, _) -> keys.add(key));
    keys.forEach(store::delete);
    store.delete(uploadKey(program));
  }

  private long version(byte[] key) {
    var stored = store.get(key);
    return stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
  }

  private void raise(byte[] key, long version) {
    if (version > version(key)) {
      store.put(key, ByteBuffer.allocate(Long.BYTES).putLong(version).array());
    }
  }

  private static byte[] uploadKey(ByteString program) {
    return ByteBuffer.allocate(1 + program.size())
        .put(UPLOADED_IN)
        .put(program.toByteArray())
        .array();
  }

  private static byte[] endOf(ByteString program) {
    return key(program, Integer.MAX_VALUE);
  }

  private static byte[] key(ByteString program, int index) {
    var key = ByteBuffer.allocate(1 + program.size() + Integer.BYTES);
    return key.put(CHUNKS).put(program.toByteArray()).putInt(index).array();
  }
}
