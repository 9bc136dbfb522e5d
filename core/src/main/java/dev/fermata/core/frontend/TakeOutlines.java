package dev.fermata.core.frontend;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Outline;
import dev.fermata.core.schema.TakeOutline;
import dev.fermata.core.tuple.Json;
import dev.fermata.core.tuple.JsonText;
import dev.fermata.core.tuple.Outlines;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@code outlines} of a transaction, which say how a typed client reads the tuples that
 * it takes. They are kept apart from its input, so a repeat is the same with or without them.
 *
 * <p>Shards apply an outline to other clients' tuples. The limits here keep that linear in the size
 * of a tuple.
 */
final class TakeOutlines {
  private static final String FIELD = "outlines";
  private static final int MAX_BYTES = 16 << 10;

  /** Each take carries its own copy of its outline to its shard. */
  private static final int MAX_COPIED_BYTES = 4 << 20;

  private static final int MAX_NAMES_OF_A_TYPE = 256;
  private static final int MAX_NAME_CHARS = 100;
  private static final int MAX_DEFAULT_BYTES = 16;

  private TakeOutlines() {}

  static ByteString without(JsonText body) {
    return areIn(body) ? body.withScaleExcept(JsonText.ROOT, FIELD) : body.withScale(JsonText.ROOT);
  }

  private static boolean areIn(JsonText body) {
    return body.field(JsonText.ROOT, FIELD) != JsonText.ABSENT;
  }

  /** Throws an {@link IllegalArgumentException} if they are malformed or too large. */
  static List<TakeOutline> of(JsonText body) {
    if (!areIn(body)) {
      return List.of();
    }
    int takes = body.field(JsonText.ROOT, "take");
    int takeCount = body.kind(takes) == JsonText.Kind.ARRAY ? body.size(takes) : 0;
    var all = new ArrayList<TakeOutline>();
    var described = new HashSet<Integer>();
    long copiedBytes = 0;
    for (var json : asList(FIELD, body.tree(body.field(JsonText.ROOT, FIELD)))) {
      var each = TakeOutline.newBuilder();
      for (var take : items(json, "takes")) {
        int index = index(take);
        require(index < takeCount && described.add(index));
        each.addTakes(index);
      }
      items(json, "types").forEach(type -> each.getOutlineBuilder().addTypes(type(type)));
      int bytes = each.getOutline().getSerializedSize();
      require(each.getTakesCount() > 0 && each.hasOutline() && bytes <= MAX_BYTES);
      copiedBytes += (long) bytes * each.getTakesCount();
      require(copiedBytes <= MAX_COPIED_BYTES);
      Outlines.check(each.getOutline());
      all.add(each.build());
    }
    return all;
  }

  private static Outline.Type type(Json json) {
    var kind = Outline.Kind.getDescriptor().findValueByName(name(json.at(List.of("kind"))));
    require(kind != null);
    var type = Outline.Type.newBuilder().setKind(Outline.Kind.valueOf(kind));
    var discriminator = json.at(List.of("discriminator"));
    if (discriminator != null) {
      type.setDiscriminator(name(discriminator));
    }
    var names = new HashSet<String>();
    items(json, "parts").forEach(part -> type.addParts(part(part, names)));
    return type.build();
  }

  private static Outline.Part part(Json json, Set<String> namesOfItsType) {
    var part = Outline.Part.newBuilder().setType(index(json.at(List.of("type"))));
    for (var each : items(json, "names")) {
      // Two parts that read one field would double the work at each level of a tuple.
      require(namesOfItsType.add(name(each)) && namesOfItsType.size() <= MAX_NAMES_OF_A_TYPE);
      part.addNames(name(each));
    }
    var whenMissing = json.at(List.of("whenMissing"));
    if (whenMissing != null) {
      part.setWhenMissing(whenMissing.canonical());
      require(part.getWhenMissing().size() <= MAX_DEFAULT_BYTES);
    }
    return part.build();
  }

  private static List<Json> items(Json object, String name) {
    return asList(name, object.at(List.of(name)));
  }

  private static List<Json> asList(String name, @Nullable Json value) {
    return switch (value) {
      case null -> List.of();
      case Json.Items(var items) -> items;
      default -> throw new IllegalArgumentException("\"" + name + "\" must be an array.");
    };
  }

  private static String name(@Nullable Json json) {
    if (json instanceof Json.Text(var text) && text.length() <= MAX_NAME_CHARS) {
      return text;
    }
    throw malformed();
  }

  private static int index(@Nullable Json json) {
    if (json instanceof Json.Decimal(var number)
        && number.scale() == 0
        && number.signum() >= 0
        && number.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) <= 0) {
      return number.intValue();
    }
    throw malformed();
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw malformed();
    }
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException("The \"outlines\" are malformed or too large.");
  }
}
