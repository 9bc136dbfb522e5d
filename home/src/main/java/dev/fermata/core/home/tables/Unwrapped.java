package dev.fermata.core.home.tables;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Gets at the array inside a {@link ByteString}, so that a large body is not copied to be read. */
public final class Unwrapped extends ByteOutput {
  private byte @Nullable [] array;

  private Unwrapped() {}

  /** Nobody may change the result. */
  public static byte[] of(ByteString bytes) {
    var unwrapped = new Unwrapped();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, unwrapped);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var array = unwrapped.array;
    return array != null && array.length == bytes.size() ? array : bytes.toByteArray();
  }

  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    array = length == value.length ? value : null;
  }

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
