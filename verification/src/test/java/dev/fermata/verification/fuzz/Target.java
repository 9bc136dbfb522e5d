package dev.fermata.verification.fuzz;

import java.util.List;

/** Something that must stand any bytes. */
public interface Target extends AutoCloseable {
  /** Valid inputs, for the fuzzer to start from. */
  List<byte[]> seeds();

  /** Throws whatever would have halted a node, or been answered with a 500. */
  void take(byte[] input) throws Exception;

  @Override
  default void close() {}
}
