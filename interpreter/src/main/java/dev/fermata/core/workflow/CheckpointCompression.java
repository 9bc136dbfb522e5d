package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.continuations.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Makes a checkpoint fit that is too large to store as it is. */
final class CheckpointCompression {
  /** The first byte of a compressed checkpoint. That of any other is the codec's version. */
  private static final byte MARK = -1;

  /** The watchdog cannot stop a thread during a native call, so each gets only this much. */
  private static final int CHUNK_BYTES = 64 << 10;

  private CheckpointCompression() {}

  /** Returns the state as it is if it still would not fit. */
  static ByteString compress(byte[] state) {
    var compressed = ByteString.newOutput();
    compressed.write(MARK);
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var out = new DeflaterOutputStream(compressed, deflater, CHUNK_BYTES)) {
      for (int at = 0; at < state.length; at += CHUNK_BYTES) {
        out.write(state, at, Math.min(CHUNK_BYTES, state.length - at));
        if (compressed.size() > Checkpoints.MAX_BYTES) {
          return UnsafeByteOperations.unsafeWrap(state);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteString();
  }

  /** Throws an {@link IllegalArgumentException} if the compressed bytes are damaged. */
  static byte[] expand(ByteString stored) {
    if (stored.isEmpty() || stored.byteAt(0) != MARK) {
      return stored.toByteArray();
    }
    try (var in = new InflaterInputStream(stored.substring(1).newInput())) {
      return in.readNBytes(Codec.MAX_COMPRESSIBLE_BYTES + Integer.BYTES); // With its checksum.
    } catch (IOException e) {
      throw new IllegalArgumentException("it cannot be expanded", e);
    }
  }
}
