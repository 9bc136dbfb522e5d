package dev.fermata.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fermata.testkit.TestCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Compiles each line of a file such as {@code everyday.txt} into a workflow of its own. */
final class Snippets {
  /** Begins the outcome of a snippet that was refused, or did not commit. */
  static final String STOPPED = "stopped: ";

  private static final String PACKAGES =
      """
      java.io java.math java.net java.nio java.nio.charset java.security java.text java.time
      java.time.format java.time.temporal java.util java.util.concurrent java.util.concurrent.atomic
      java.util.regex java.util.stream java.util.zip javax.crypto javax.crypto.spec
      com.google.common.base com.google.common.cache com.google.common.collect
      com.google.common.hash com.google.common.html com.google.common.math com.google.common.net
      com.google.common.primitives org.apache.commons.lang3 org.apache.commons.lang3.builder
      org.apache.commons.lang3.exception org.apache.commons.lang3.math
      org.apache.commons.lang3.mutable org.apache.commons.lang3.time org.joda.money
      org.joda.money.format""";

  private static final String CLASSES =
      """
      com.google.common.base.Strings com.google.common.collect.Range kotlin.text.StringsKt
      kotlin.collections.CollectionsKt kotlin.collections.MapsKt""";

  private static final String SOURCE =
      """
      package shop; %s
      public class %s {
        public record Input() {}
        %s
        @dev.fermata.api.Workflow
        static String run(dev.fermata.api.Flow flow, Input input) throws Exception {
          return evaluate(() -> flow.sleep(Duration.ofMillis(1)));
        }
        public static String evaluate(Runnable pause) throws Exception {
          %s
          pause.run();
          pause.run(); // Before the first event there is nothing to save.
          return String.valueOf((Object) (%s));
        }
      }
      """;

  /**
   * @param mustStop whether its line begins with {@code !}
   */
  record Snippet(String text, boolean mustStop, Class<?> type) {
    String inPlainJava() throws ReflectiveOperationException {
      return (String) type.getMethod("evaluate", Runnable.class).invoke(null, (Runnable) () -> {});
    }

    /** Deploys it afresh, and gives the outcomes of so many workflows. */
    List<String> inWorkflows(int count) {
      TestCluster cluster;
      try {
        cluster = TestCluster.resumingAtEveryWait(type);
      } catch (AssertionError refusal) {
        return List.of(STOPPED + refusal.getMessage());
      }
      var outcomes = new ArrayList<String>();
      for (int i = 0; i < count; i++) {
        var run = cluster.start("w" + i, "run", "{}");
        try {

          outcomes.add(run.result(String.class));
        } catch (AssertionError halt) {
          outcomes.add(STOPPED + halt.getMessage());
        }
      }
      return outcomes;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private Snippets() {}

  static List<Snippet> compile(String resource, Path folder)
      throws IOException, ClassNotFoundException {
    List<String> lines;
    try (var in = Snippets.class.getResourceAsStream(resource)) {
      var all = new String(in.readAllBytes(), UTF_8).lines();
      lines = all.filter(line -> !line.isBlank() && !line.startsWith("#")).toList();
    }
    var sources = new ArrayList<Path>();
    for (int i = 0; i < lines.size(); i++) {
      var source = sourceOf("S" + i, lines.get(i).replaceFirst("^!", ""));
      sources.add(Files.writeString(folder.resolve("S" + i + ".java"), source));
    }
    var compiler = ToolProvider.getSystemJavaCompiler();
    var complaints = new StringWriter();
    try (var files = compiler.getStandardFileManager(null, null, UTF_8)) {
      var options = List.of("-proc:none", "-g", "-d", folder.toString());
      var units = files.getJavaFileObjectsFromPaths(sources);
      boolean compiled = compiler.getTask(complaints, files, null, options, null, units).call();
      assertThat(compiled).as("%s", complaints).isTrue();
    }
    var loader =
        new URLClassLoader(new URL[] {folder.toUri().toURL()}, Snippets.class.getClassLoader());
    var snippets = new ArrayList<Snippet>();
    for (var line : lines) {
      var type = loader.loadClass("shop.S" + snippets.size());
      snippets.add(new Snippet(line, line.startsWith("!"), type));
    }
    return snippets;
  }

  private static String sourceOf(String name, String line) {
    var parts = new ArrayList<>(List.of(line.split("## ", -1)));
    while (parts.size() < 3) {
      parts.addFirst("");
    }
    var imports =
        Stream.concat(words(PACKAGES).map(it -> it + ".*"), words(CLASSES))
            .map(it -> "import " + it + ";")
            .collect(joining());
    return SOURCE.formatted(imports, name, parts.get(0), parts.get(1), parts.get(2));
  }

  private static Stream<String> words(String text) {
    return Stream.of(text.split("\\s+", -1));
  }
}
