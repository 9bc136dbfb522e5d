package dev.fermata.core.workflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.api.CallFailed;
import dev.fermata.api.Retry;
import dev.fermata.continuations.codec.DamagedCheckpointException;
import dev.fermata.continuations.codec.HostObjects;
import dev.fermata.continuations.codec.UnsavableException;
import dev.fermata.core.schema.ChannelId;
import dev.fermata.core.schema.CommitActions;
import dev.fermata.core.schema.Intent;
import dev.fermata.core.schema.Pattern;
import dev.fermata.core.schema.journal.SavedChannels;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves and restores an interpreter, and tells the continuations' codec how to handle the
 * interpreter's own objects. The codec handles records by itself.
 */
public final class Checkpoints implements HostObjects {
  /** A larger checkpoint is compressed, or else cut into {@link CheckpointPieces}. */
  static final int MAX_BYTES = 10 << 20;

  /** A message's index in this list is its tag in checkpoints, so add only at the end. */
  private static final List<MessageLite> MESSAGES =
      List.of(
          SavedChannels.getDefaultInstance(),
          Pattern.getDefaultInstance(),
          ChannelId.getDefaultInstance(),
          Intent.getDefaultInstance(),
          CommitActions.getDefaultInstance());

  /** The API's one constant that a program can ask for. It is saved by name, to keep {@code ==}. */
  private static final String STANDARD_RETRY = "Retry.standard";

  private final Interpreter interpreter;

  private Checkpoints(Interpreter interpreter) {
    this.interpreter = interpreter;
  }

  /** Throws an {@link UnsavableException} if a branch holds something that cannot be saved. */
  static ByteString save(Interpreter interpreter) {
    var whole =
        List.of(
            interpreter.save(),
            interpreter.reporter().save(),
            interpreter.reservations().save(),
            interpreter.reservations().changes().save(),
            new Pasts.Renewed(interpreter.pasts().latestRenewal),
            interpreter.saveBookkeeping());
    var code = interpreter.program().code();
    var state = interpreter.receipts().during(() -> code.save(whole, new Checkpoints(interpreter)));
    return state.length > MAX_BYTES
        ? CheckpointCompression.compress(state)
        : UnsafeByteOperations.unsafeWrap(state);
  }

  /** Throws a {@link DamagedCheckpointException} if the program's objects cannot be rebuilt. */
  static void tryRestoring(Interpreter interpreter, ByteString state) {
    var _ = decode(interpreter, state);
  }

  public static void restore(Interpreter blank, ByteString state) {
    var saved = decode(blank, state);
    if (!(saved instanceof List<?> parts && parts.getFirst() instanceof Interpreter.Saved whole)) {
      throw new IllegalArgumentException("it is not a workflow's");
    }
    for (var part : parts) {
      if (part instanceof Reporter.Saved report) {
        blank.reporter().restore(report);
      } else if (part instanceof Reservations.Saved reservations) {
        blank.reservations().restore(reservations);
      } else if (part instanceof ReservationChanges.Saved changes) {
        blank.reservations().changes().restore(changes);
      } else if (part instanceof Pasts.Renewed(long latest)) {
        blank.pasts().latestRenewal = latest;
      }
    }
    if (!(parts.getLast() instanceof Interpreter.Bookkeeping books)) {
      throw new IllegalArgumentException("it does not say which calls were made");
    }
    blank.restore(whole, books);
  }

  private static @Nullable Object decode(Interpreter interpreter, ByteString state) {
    var bytes = CheckpointCompression.expand(state);
    var code = interpreter.program().code();
    return interpreter
        .receipts()
        .whileRestoring(() -> code.restore(bytes, new Checkpoints(interpreter)));
  }

  /** Returns a deep copy of a program's value. Only the handles of branches stay shared. */
  static <T extends @Nullable Object> T copy(Interpreter interpreter, T value) {
    try {
      return interpreter.program().code().copy(value, new Checkpoints(interpreter));
    } catch (UnsavableException e) {
      throw Stop.uncopyable(e);
    }
  }

  @Override
  public @Nullable List<?> takeApart(Object object) {
    return switch (object) {
      case Interpreter _ -> List.of();
      case Retry retry when isStandard(retry) -> List.of(STANDARD_RETRY);
      case Branch branch -> List.of(branch.save());
      case ByteString bytes -> List.of(bytes.toByteArray());
      case CallFailed failed ->
          List.of(
              failed.kind(),
              failed.status(),
              String.valueOf(failed.getMessage()),
              flatten(failed.headers()),
              failed.body(),
              failed.mayHaveActed());
      case MessageLite message ->
          List.of(MESSAGES.indexOf(message.getDefaultInstanceForType()), message.toByteArray());
      default -> null;
    };
  }

  @Override
  public Object rebuild(List<?> parts) {
    if (parts.isEmpty()) {
      return interpreter;
    }
    return switch (parts.getFirst()) {
      case Branch.Saved saved -> Branch.restore(saved);
      case String name when name.equals(STANDARD_RETRY) -> Retry.standard();
      case byte[] bytes -> ByteString.copyFrom(bytes);
      case CallFailed.Kind kind -> failure(kind, parts);
      case Integer tag -> message(MESSAGES.get(tag), (byte[]) parts.get(1));
      default -> throw new IllegalArgumentException("it holds an unknown kind of object");
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isStandard(Retry retry) {
    return retry == Retry.standard();
  }

  private static CallFailed failure(CallFailed.Kind kind, List<?> parts) {
    var headers = new TreeMap<String, String>();
    var flat = (List<?>) parts.get(3);
    for (int i = 0; i < flat.size(); i += 2) {
      headers.put((String) flat.get(i), (String) flat.get(i + 1));
    }
    return new CallFailed(
        kind,
        (int) parts.get(1),
        (String) parts.get(2),
        headers,
        (String) parts.get(4),
        parts.size() > 5 && (boolean) parts.get(5));
  }

  /** Lists names and values alternately. A map might still be empty when its owner is rebuilt. */
  private static List<String> flatten(Map<String, String> headers) {
    return List.copyOf(
        headers.entrySet().stream().flatMap(it -> Stream.of(it.getKey(), it.getValue())).toList());
  }

  private static MessageLite message(MessageLite blank, byte[] bytes) {
    try {
      return bytes.length == 0 ? blank : blank.getParserForType().parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
