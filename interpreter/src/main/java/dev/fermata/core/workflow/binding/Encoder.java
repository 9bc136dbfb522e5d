package dev.fermata.core.workflow.binding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.tuple.JsonWriter;
import dev.fermata.core.workflow.binding.JsonType.ListOf;
import dev.fermata.core.workflow.binding.JsonType.MapOf;
import dev.fermata.core.workflow.binding.JsonType.OptionalOf;
import dev.fermata.core.workflow.binding.JsonType.RecordOf;
import dev.fermata.core.workflow.binding.JsonType.SealedOf;
import dev.fermata.core.workflow.binding.JsonType.SetOf;
import dev.fermata.values.CanonicalWriter;
import dev.fermata.values.JsonNames;
import dev.fermata.values.ValueEncoder;
import java.lang.reflect.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link ValueEncoder} of programs' values. */
public final class Encoder extends ValueEncoder<JsonType, RecordShape.Component> {
  /**
   * The number of these rules, which each workflow's start records. The keys of calls are hashes of
   * the JSON, so a workflow with another number must be converted before it runs.
   */
  public static final int VERSION = 3;

  /** Whether the JSON will be decoded as the same type again, and must then be an equal value. */
  private final boolean roundTrip;

  private Encoder(boolean roundTrip) {
    super(JsonWriter::new);
    this.roundTrip = roundTrip;
  }

  public static ByteString encode(@Nullable Object value) {
    return encode(value, JsonType.UNKNOWN);
  }

  public static ByteString encode(@Nullable Object value, Type declared) {
    return encode(value, JsonType.of(declared));
  }

  /** Also refuses a tuple that would not be equal to itself when it is taken. */
  public static ByteString encodeTuple(Record tuple) {
    var json = UnsafeByteOperations.unsafeWrap(new Encoder(true).bytesOf(tuple, JsonType.UNKNOWN));
    if (Constructors.mayChange(tuple.getClass()) && !isReadAsWritten(json, tuple.getClass())) {
      throw new IllegalArgumentException(
          "A constructor in %s changes or refuses its own result, so this tuple would not come back as it is put. Move that step to a static method."
              .formatted(tuple.getClass().getSimpleName()));
    }
    return json;
  }

  private static boolean isReadAsWritten(ByteString json, Class<?> record) {
    try {
      return encode(Decoder.TUPLE.decode(json, record)).equals(json);
    } catch (TypeMismatch _) {
      return false;
    }
  }

  static ByteString encode(@Nullable Object value, JsonType declared) {
    return UnsafeByteOperations.unsafeWrap(new Encoder(false).bytesOf(value, declared));
  }

  @Override
  protected JsonType itemOf(JsonType container) {
    return switch (container) {
      case ListOf(var item) -> item;
      case SetOf(var item) -> item;
      case OptionalOf(var item) -> item;
      case MapOf(_, var value) -> value;
      default -> JsonType.UNKNOWN;
    };
  }

  @Override
  protected RecordOf typeOf(Record record, JsonType declared) {
    if (declared instanceof RecordOf type && type.type() == record.getClass()) {
      return type;
    }
    if (declared instanceof SealedOf sealed && !sealed.arguments().isEmpty()) {
      for (var variant : sealed.records()) {
        if (variant.type() == record.getClass()) {
          return variant;
        }
      }
    }
    return new RecordOf(record.getClass(), List.of());
  }

  @Override
  protected List<RecordShape.Component> componentsOf(JsonType record) {
    return ((RecordOf) record).shape().sorted;
  }

  @Override
  protected JsonType typeOfComponent(JsonType record, RecordShape.Component component) {
    return ((RecordOf) record).typeOf(component);
  }

  @Override
  protected @Nullable JsonNames namesIfSealed(JsonType declared) {
    return declared instanceof SealedOf sealed ? namesOf(sealed.type()) : null;
  }

  @Override
  protected JsonNames namesOf(Class<?> type) {
    return JsonAnnotations.of(type);
  }

  @Override
  protected void checkNull(JsonType declared) {
    if (roundTrip && declared instanceof OptionalOf) {
      throw new IllegalArgumentException(
          "An Optional in this tuple is null, and would come back empty. Use Optional.empty().");
    }
  }

  @Override
  protected void writeOther(Object value, CanonicalWriter out) {
    throw new IllegalArgumentException(new JsonType.Unsupported(value.getClass()).why());
  }

  @Override
  protected String digitsOf(Number number) {
    return number.toString();
  }
}
