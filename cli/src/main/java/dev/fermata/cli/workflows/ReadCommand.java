package dev.fermata.cli.workflows;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.api.Is;
import dev.fermata.api.Pattern.Condition;
import dev.fermata.cli.options.ChannelOwner;
import dev.fermata.cli.options.ClusterUrls;
import dev.fermata.cli.options.Output;
import dev.fermata.cli.text.Table;
import dev.fermata.client.Query;
import dev.fermata.client.Snapshot;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "read",
    description = "Reads committed tuples, all from one snapshot.",
    footer = {
      "%nExamples:",
      "  fermata read stock",
      "  fermata read orders b3 --match '{\"supplier\": \"s1\"}'",
      "  fermata read orders b3 --where 'amount>=5000' --order -placed --limit 50"
    })
public final class ReadCommand implements Callable<Integer> {
  /** Parses a field, a comparison and a value. A value that is no number is a string. */
  static final class Comparison implements ITypeConverter<Condition> {
    private static final Pattern FORM = Pattern.compile("([^<>=]+?) *([<>]=?|=) *(.+)");

    @Override
    public Condition convert(String text) {
      var parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw new TypeConversionException("write it like 'amount>=5000', with <, <=, =, >= or >.");
      }
      var written = parts.group(3);
      Object value =
          written.matches("-?[0-9]+(\\.[0-9]+)?")
              ? new BigDecimal(written)
              : written.replaceFirst("^\"(.*)\"$", "$1");
      return new Condition(
          parts.group(1),
          switch (parts.group(2)) {
            case "<" -> Is.below(value);
            case "<=" -> Is.atMost(value);
            case ">" -> Is.above(value);
            case ">=" -> Is.atLeast(value);
            default -> new Is.Equal(value);
          });
    }
  }

  @Parameters(
      index = "0",
      paramLabel = "CHANNEL",
      showDefaultValue = Visibility.NEVER,
      description = "The channel's name.")
  private String channel = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "KEY",
      description = "Its key. Every key if left out.")
  private @Nullable String key;

  @Option(names = "--match", paramLabel = "JSON", description = "The fields that must be equal.")
  private @Nullable JsonNode match;

  @Option(
      names = "--where",
      paramLabel = "FIELD>=VALUE",
      converter = Comparison.class,
      showDefaultValue = Visibility.NEVER,
      description =
          "Compares a field with a number or a string, by <, <=, =, >= or >. Put a string of"
              + " digits in double quotes. It may be repeated.")
  private List<Condition> conditions = new ArrayList<>();

  @Option(
      names = "--order",
      paramLabel = "FIELD",
      description = "The field to order by, with a minus sign for the highest value first.")
  private @Nullable String order;

  @Option(names = "--limit", description = "How many rows at most, up to 10,000. All if left out.")
  private @Nullable Integer limit;

  @Mixin private ChannelOwner owner = new ChannelOwner();
  @Mixin private ClusterUrls cluster = new ClusterUrls();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() {
    try (var client = cluster.connect()) {
      var query = new Query(channel, key, match, owner.namespace, conditions, order);
      var page = limit == null ? null : client.read(query, limit, null);
      var snapshot =
          page == null ? client.read(query) : new Snapshot(page.position(), List.of(page.rows()));
      var table = new Table("KEY", "COUNT", "TUPLE");
      snapshot.results().getFirst().forEach(row -> table.add(row.key(), row.count(), row.tuple()));
      output.print(snapshot, _ -> table.toString());
    }
    return 0;
  }
}
