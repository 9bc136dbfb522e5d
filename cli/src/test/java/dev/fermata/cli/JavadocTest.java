package dev.fermata.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.tree.ModifiersTree;
import com.sun.source.tree.Tree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.lang.model.element.Modifier;
import javax.tools.ToolProvider;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Javadoc's own check for this would also demand a tag for every parameter and result. */
class JavadocTest {
  private static final Set<Tree.Kind> PUBLIC_BY_DEFAULT =
      Set.of(Tree.Kind.INTERFACE, Tree.Kind.ANNOTATION_TYPE);

  private final List<String> undocumented = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"api", "client", "testkit", "spring-boot-starter"})
  void everyPublicMemberOfAPublishedModuleHasJavadoc(String module) throws IOException {
    var compiler = ToolProvider.getSystemJavaCompiler();
    try (var files = compiler.getStandardFileManager(null, null, UTF_8);
        var tree = Files.walk(Path.of("..", module, "src/main/java"))) {
      var sources = tree.filter(file -> file.toString().endsWith(".java")).toList();
      var units = files.getJavaFileObjectsFromPaths(sources);
      var task = (JavacTask) compiler.getTask(null, files, null, null, null, units);
      for (var unit : task.parse()) {
        for (var type : unit.getTypeDecls()) {
          check(Trees.instance(task), new TreePath(new TreePath(unit), type), "", false);
        }
      }
    }
    assertThat(undocumented).as("public members without Javadoc").isEmpty();
  }

  private void check(Trees trees, TreePath path, String owner, boolean inInterface) {
    var member = Member.of(path.getLeaf());
    if (member == null || !member.needsJavadoc(inInterface)) {
      return;
    }
    if (trees.getDocComment(path) == null) {
      undocumented.add(owner + member.name());
    }
    if (path.getLeaf() instanceof ClassTree type) {
      boolean open = PUBLIC_BY_DEFAULT.contains(type.getKind());
      for (var inner : type.getMembers()) {
        check(trees, new TreePath(path, inner), owner + member.name() + ".", open);
      }
    }
  }

  private record Member(CharSequence name, ModifiersTree modifiers) {
    static Member of(Tree tree) {
      return switch (tree) {
        case ClassTree type -> new Member(type.getSimpleName(), type.getModifiers());
        case MethodTree method -> new Member(method.getName(), method.getModifiers());
        case VariableTree field -> new Member(field.getName(), field.getModifiers());
        default -> null;
      };
    }

    boolean needsJavadoc(boolean inInterface) {
      var flags = modifiers.getFlags();
      return (flags.contains(Modifier.PUBLIC) || (inInterface && !flags.contains(Modifier.PRIVATE)))
          && modifiers.getAnnotations().stream().noneMatch(it -> it.toString().equals("@Override"));
    }
  }
}
