package dev.fermata.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Selects tuples of one channel. Fields that it does not mention are wildcards.
 *
 * <pre>{@code
 * JOBS.at("print").where(Job::colour, true).where("paper.grams", Is.between(80, 120))
 * }</pre>
 *
 * <p>Matching an exact tuple or a field's value does not scan the channel.
 */
public sealed interface Pattern<T extends Record> permits Channel, Pattern.Exactly, Pattern.Where {
  /** A test of one field. A nested field is named by its path, such as {@code "address.city"}. */
  record Condition(String field, Is test) {}

  /** The copies of one tuple. Get one from {@link Channel#exactly}. */
  record Exactly<T extends Record>(Channel<T> channel, T tuple) implements Pattern<T> {
    @Override
    public List<Condition> conditions() {
      throw new IllegalArgumentException("An exact tuple leaves no field to put a condition on.");
    }
  }

  /** The tuples that pass all of these conditions. Get one from {@link #where(String, Object)}. */
  record Where<T extends Record>(Channel<T> channel, List<Condition> conditions)
      implements Pattern<T> {}

  /** The channel whose tuples it matches. */
  Channel<T> channel();

  /** The conditions that a tuple must pass. A pattern for an exact tuple throws instead. */
  List<Condition> conditions();

  /**
   * Narrows this pattern to the tuples whose field equals {@code value}. If {@code value} is an
   * {@link Is}, the field must pass that test instead.
   *
   * @param field a reference to an accessor, such as {@code Order::buyer}
   */
  default Pattern<T> where(Function<T, ?> field, Object value) {
    return where(nameOf(field), value);
  }

  /** The same, for a field given by name. A nested one is written {@code "address.city"}. */
  default Pattern<T> where(String field, Object value) {
    var conditions = new ArrayList<>(conditions());
    conditions.add(new Condition(field, value instanceof Is test ? test : new Is.Equal(value)));
    return new Where<>(channel(), List.copyOf(conditions));
  }

  /** These tuples by a field, the lowest value first. */
  default Ordered<T> ascending(Function<T, ?> field) {
    return ascending(nameOf(field));
  }

  /** The same, for a field given by name. */
  default Ordered<T> ascending(String field) {
    return new Ordered<>(new Where<>(channel(), conditions()), field, false);
  }

  /** These tuples by a field, the highest value first. */
  default Ordered<T> descending(Function<T, ?> field) {
    return descending(nameOf(field));
  }

  /** The same, for a field given by name. */
  default Ordered<T> descending(String field) {
    return new Ordered<>(new Where<>(channel(), conditions()), field, true);
  }

  /** A take of one copy, as part of a join or a choice. */
  default Match.Want<T> take() {
    return take(1);
  }

  /** A take of so many copies, as part of a join or a choice. */
  default Match.Want<T> take(long copies) {
    return new Match.Want<>(this, copies, true);
  }

  /** A read of one copy, as part of a join or a choice. */
  default Match.Want<T> read() {
    return read(1);
  }

  /** A read of so many copies, as part of a join or a choice. */
  default Match.Want<T> read(long copies) {
    return new Match.Want<>(this, copies, false);
  }

  private static String nameOf(Function<?, ?> field) {
    // In a deployed program, a method reference's toString() ends with "::" and the method's name.
    var text = field.toString();
    if (!text.contains("::")) {
      throw new IllegalArgumentException(
          "Name the field with a method reference, such as Order::buyer, or with a string.");
    }
    return text.substring(text.indexOf("::") + 2);
  }
}
