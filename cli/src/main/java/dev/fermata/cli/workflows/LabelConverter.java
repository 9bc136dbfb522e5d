package dev.fermata.cli.workflows;

import dev.fermata.client.Label;
import dev.fermata.core.tuple.Labels;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code NAME=VALUE}. */
final class LabelConverter implements ITypeConverter<Label> {
  @Override
  public Label convert(String text) {
    try {
      var label = Labels.parse(text);
      return new Label(label.getName(), label.getValue());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
