package dev.fermata.core.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.fermata.core.schema.Label;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The names and values by which workflows are found. */
public final class Labels {
  public static final int MAX_COUNT = 64;
  public static final int MAX_NAME_BYTES = 64;
  public static final int MAX_VALUE_BYTES = 256;

  /** The most labels that one request may ask for. */
  public static final int MAX_WANTED = 8;

  private Labels() {}

  /** Throws an {@link IllegalArgumentException} if no label can have this name or value. */
  public static Label of(String name, String value) {
    checkName(name);
    Limits.checkLength(
        "label's value", Limits.wholeCharacters(value).getBytes(UTF_8).length, MAX_VALUE_BYTES);
    return Label.newBuilder().setName(name).setValue(value).build();
  }

  /** Like {@link #of}, for {@code NAME=VALUE}. */
  public static Label parse(String text) {
    int equals = text.indexOf('=');
    if (equals < 0) {
      throw new IllegalArgumentException("Write a label as NAME=VALUE.");
    }
    return of(text.substring(0, equals), text.substring(equals + 1));
  }

  private static void checkName(String name) {
    Limits.checkLength(
        "label's name", Limits.wholeCharacters(name).getBytes(UTF_8).length, MAX_NAME_BYTES);
    if (name.isEmpty() || name.contains("=")) {
      throw new IllegalArgumentException("A label needs a name, without '='.");
    }
  }

  public static boolean haveAll(List<Label> labels, List<Label> wanted) {
    return wanted.stream().allMatch(one -> labels.stream().anyMatch(it -> areSame(it, one)));
  }

  public static boolean areSame(Label one, Label other) {
    return one.getName().equals(other.getName()) && one.getValue().equals(other.getValue());
  }

  /** The form in which clients and services get labels. */
  public static SortedMap<String, List<String>> byName(List<Label> labels) {
    return labels.stream()
        .collect(groupingBy(Label::getName, TreeMap::new, mapping(Label::getValue, toList())));
  }
}
