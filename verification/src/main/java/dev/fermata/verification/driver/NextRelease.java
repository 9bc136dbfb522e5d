package dev.fermata.verification.driver;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.fermata.core.port.Formats;
import dev.fermata.node.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A real build that plays the release after this one, made from the checkout's sources. It has the
 * next format and the next encoding of values. It logs every command of a shard as a kind that this
 * release does not know, and stores the shard's clock in another form. So a node of this release
 * stops or goes wrong if it ever applies what that build has written.
 */
public final class NextRelease {
  public static final int FORMAT = Formats.NEWEST + 1;

  private record Edit(String file, String pattern, String replacement) {}

  private static final List<Edit> EDITS =
      List.of(
          new Edit("port/Formats.java", "(int NEWEST = \\d+)", "$1 + 1"),
          new Edit("port/Formats.java", "(String VERSION = \"[^\"]+)", "$1-next"),
          new Edit("binding/Encoder.java", "(int VERSION = \\d+)", "$1 + 1"),
          new Edit("shard/Shard.java", "this\\.log = log;", "this.log = NextCommands.over(log);"),
          new Edit(
              "shard/Shard.java",
              "(Object apply\\(Command command\\) \\{)",
              "$1 command = NextCommands.unwrap(command);"),
          new Edit(
              "shard/ShardClock.java",
              "allocate\\(Long\\.BYTES\\)",
              "allocate(Long.BYTES + 1).put((byte) 1)"),
          new Edit(
              "shard/ShardClock.java",
              "wrap\\(stored\\)\\.getLong\\(\\)",
              "wrap(stored).getLong(stored.length - Long.BYTES)"));

  /** The compiler copies constants into the classes that use them. */
  private static final Pattern USES_A_CONSTANT =
      Pattern.compile("Formats\\.(NEWEST|VERSION)|Encoder\\.VERSION");

  private static final String NEXT_COMMANDS =
      """
      package dev.fermata.core.shard;

      import com.google.protobuf.UnknownFieldSet;
      import dev.fermata.core.port.Log;
      import dev.fermata.core.schema.Command;
      import java.lang.reflect.*;

      final class NextCommands {
        private static final int KIND = 9_999;

        @SuppressWarnings("unchecked")
        static Log<Command, Object> over(Log<Command, Object> log) {
          InvocationHandler wrapping = (_, method, arguments) -> {
            if (arguments != null && arguments[0] instanceof Command command) {
              var kind = UnknownFieldSet.Field.newBuilder().addLengthDelimited(command.toByteString());
              var fields = UnknownFieldSet.newBuilder().addField(KIND, kind.build()).build();
              arguments[0] = Command.newBuilder().setUnknownFields(fields).build();
            }
            try {
              return method.invoke(log, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
          return (Log<Command, Object>)
              Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, wrapping);
        }

        static Command unwrap(Command command) {
          try {
            var wrapped = command.getUnknownFields().getField(KIND).getLengthDelimitedList();
            return wrapped.isEmpty() ? command : Command.parseFrom(wrapped.getFirst());
          } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
          }
        }
      }
      """;

  /** What goes in front of a node's class path. */
  private final String classes;

  private NextRelease(Path classes) {
    this.classes = classes.toAbsolutePath() + File.pathSeparator;
  }

  /** Compiles the classes that differ from this build's, into a new folder. */
  public static NextRelease build(Path checkout, Path folder) throws IOException {
    var sources = changedSources(checkout);
    sources.put("NextCommands.java", NEXT_COMMANDS);
    var classes = Files.createDirectories(folder.resolve("classes"));
    var arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    for (var source : sources.entrySet()) {
      var file = folder.resolve("sources").resolve(source.getKey());
      Files.createDirectories(file.resolveSibling(""));
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    var compiler = ToolProvider.getSystemJavaCompiler();
    if (compiler.run(null, errors, errors, arguments.toArray(String[]::new)) != 0) {
      throw new IllegalStateException("The next release does not compile:\n" + errors);
    }
    return new NextRelease(classes);
  }

  private static Map<String, String> changedSources(Path checkout) throws IOException {
    var changed = new LinkedHashMap<String, String>();
    var unused = new ArrayList<>(EDITS);
    for (var file : sourcesOfANode(checkout)) {
      var original = Files.readString(file);
      var text = original;
      for (var edit : EDITS) {
        var found = Pattern.compile(edit.pattern).matcher(text);
        if (file.endsWith(edit.file) && found.find()) {
          text = found.replaceFirst(edit.replacement);
          unused.remove(edit);
        }
      }
      if (!text.equals(original) || USES_A_CONSTANT.matcher(text).find()) {
        changed.put(checkout.relativize(file).toString(), text);
      }
    }
    if (!unused.isEmpty()) {
      throw new IllegalStateException("These edits no longer fit the sources: " + unused);
    }
    return changed;
  }

  private static List<Path> sourcesOfANode(Path checkout) throws IOException {
    var sources = new ArrayList<Path>();
    try (var modules = Files.list(checkout)) {
      for (var module : modules.map(it -> it.resolve("src/main/java/dev/fermata")).toList()) {
        var roots =
            Stream.of("core", "replication", "lane", "triggers", "node").map(module::resolve);
        for (var root : roots.filter(Files::isDirectory).toList()) {
          try (var files = Files.walk(root)) {
            files.filter(it -> it.toString().endsWith(".java")).forEach(sources::add);
          }
        }
      }
    }
    return sources;
  }

  /**
   * Starts a node that is down, by its command in {@code cluster.json}.
   *
   * @param next whether with this build, or with the one that it was made from
   */
  public void start(LocalCluster cluster, String node, boolean next) throws IOException {
    var folder = Path.of(cluster.member(node).log()).resolveSibling("");
    var file = folder.resolve("cluster.json").toFile();
    var json = new ObjectMapper();
    var described = json.readTree(file);
    var command = (ArrayNode) described.at("/nodes/%d/command".formatted(indexOf(cluster, node)));
    int at = cluster.member(node).command().indexOf("-cp") + 1;
    command.set(at, (next ? classes : "") + command.get(at).asText().replace(classes, ""));
    json.writeValue(file, described);
    LocalCluster.open(folder).restart(node);
  }

  private static int indexOf(LocalCluster cluster, String node) {
    return cluster.members().indexOf(cluster.member(node));
  }
}
