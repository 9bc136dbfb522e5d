import com.sun.source.tree.*;
import com.sun.source.util.*;
import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.regex.Pattern;
import javax.lang.model.element.*;
import javax.lang.model.util.ElementFilter;
import javax.tools.ToolProvider;

/**
 * Prepares the sources of `core` for the moves of moves.tsv. It asks the compiler what each name
 * means, adds the imports that the moves need, and makes public just what another package will use.
 * split.py runs it, and then moves the files.
 *
 * <p>Arguments: the class path of core's tests, and a file with lines "OLD_CLASS NEW_PACKAGE".
 */
public final class MoveClasses {
  private final Map<String, String> newPackages = new HashMap<>();
  private final Map<CompilationUnitTree, Set<String>> imports = new HashMap<>();
  private final Set<Element> widened = new LinkedHashSet<>();
  private final Map<Element, List<Element>> overriders = new HashMap<>();
  private JavacTask task;
  private Trees trees;

  void main(String[] arguments) throws IOException {
    for (var line : Files.readAllLines(Path.of(arguments[1]))) {
      newPackages.put(line.split(" ")[0], line.split(" ")[1]);
    }
    var compiler = ToolProvider.getSystemJavaCompiler();
    var files = compiler.getStandardFileManager(null, null, null);
    var sources = Files.walk(Path.of("core/src")).filter(it -> it.toString().endsWith(".java"));
    var options = List.of("-cp", arguments[0], "-proc:none");
    var objects = files.getJavaFileObjectsFromPaths(sources.toList());
    task = (JavacTask) compiler.getTask(null, files, null, options, null, objects);
    trees = Trees.instance(task);
    var units = task.parse();
    task.analyze();
    units.forEach(unit -> new Uses(unit).scan(unit, null));
    for (var queue = new ArrayDeque<>(widened); !queue.isEmpty(); ) {
      dependantsOf(queue.remove()).stream().filter(widened::add).forEach(queue::add);
    }
    for (var unit : units) {
      rewrite(unit);
    }
    var classes = widened.stream().filter(TypeElement.class::isInstance).count();
    IO.println(classes + " classes and " + (widened.size() - classes) + " members became public.");
  }

  /** What Java demands to be public once this is. */
  private List<Element> dependantsOf(Element element) {
    var dependants = new ArrayList<>(overriders.getOrDefault(element, List.of()));
    if (element.getKind() == ElementKind.RECORD) {
      ElementFilter.constructorsIn(element.getEnclosedElements()).stream()
          .filter(task.getElements()::isCanonicalConstructor)
          .forEach(dependants::add);
    }
    if (element.getEnclosingElement() instanceof TypeElement outer) {
      dependants.add(outer);
    }
    dependants.removeIf(it -> it.getModifiers().contains(Modifier.PUBLIC));
    return dependants;
  }

  private final class Uses extends TreePathScanner<Void, Void> {
    private final CompilationUnitTree unit;
    private final String here;

    Uses(CompilationUnitTree unit) {
      this.unit = unit;
      var name = Path.of(unit.getSourceFile().toUri()).getFileName().toString();
      var old = unit.getPackageName().toString();
      here = newPackages.getOrDefault(old + "." + name.replace(".java", ""), old);
    }

    @Override
    public Void scan(Tree tree, Void unused) {
      if (tree instanceof IdentifierTree
          || tree instanceof MemberSelectTree
          || tree instanceof MemberReferenceTree
          || tree instanceof NewClassTree) {
        var element = trees.getElement(new TreePath(getCurrentPath(), tree));
        if (element != null && !(element instanceof PackageElement) && isAway(element)) {
          widen(element);
          var isWritten = trees.getSourcePositions().getEndPosition(unit, tree) >= 0;
          if (tree instanceof IdentifierTree && isWritten && isNeighbour(element)) {
            var name = packageOf(element) + "." + element.getSimpleName();
            imports.computeIfAbsent(unit, _ -> new TreeSet<>()).add(name);
          }
        }
      }
      return super.scan(tree, unused);
    }

    @Override
    public Void visitMethod(MethodTree tree, Void unused) {
      var method = (ExecutableElement) trees.getElement(getCurrentPath());
      var owner = (TypeElement) method.getEnclosingElement();
      for (var inherited : supertypesMethods(owner)) {
        if (task.getElements().overrides(method, inherited, owner)) {
          overriders.computeIfAbsent(inherited, _ -> new ArrayList<>()).add(method);
          if (isAway(inherited)) {
            widen(inherited);
          }
        }
      }
      return super.visitMethod(tree, unused);
    }

    private boolean isAway(Element element) {
      return topOf(element) != null && !packageOf(element).equals(here);
    }

    /** Whether it is a class that needed no import so far. */
    private boolean isNeighbour(Element element) {
      return element.getEnclosingElement() instanceof PackageElement old
          && old.getQualifiedName().contentEquals(unit.getPackageName().toString());
    }
  }

  private List<ExecutableElement> supertypesMethods(TypeElement type) {
    var methods = new ArrayList<ExecutableElement>();
    while (task.getTypes().asElement(type.getSuperclass()) instanceof TypeElement parent) {
      methods.addAll(ElementFilter.methodsIn(parent.getEnclosedElements()));
      type = parent;
    }
    return methods;
  }

  private void widen(Element element) {
    if (trees.getPath(topOf(element)) == null) {
      return; // A library's.
    }
    for (var it = element; !(it instanceof PackageElement); it = it.getEnclosingElement()) {
      var modifiers = it.getModifiers();
      if (!modifiers.contains(Modifier.PUBLIC) && !modifiers.contains(Modifier.PROTECTED)) {
        widened.add(it);
      }
    }
  }

  private static TypeElement topOf(Element element) {
    while (element != null && !(element.getEnclosingElement() instanceof PackageElement)) {
      element = element.getEnclosingElement();
    }
    return element instanceof TypeElement type ? type : null;
  }

  private String packageOf(Element element) {
    var top = topOf(element);
    var old = ((PackageElement) top.getEnclosingElement()).getQualifiedName().toString();
    return newPackages.getOrDefault(top.getQualifiedName().toString(), old);
  }

  private void rewrite(CompilationUnitTree unit) throws IOException {
    var file = Path.of(unit.getSourceFile().toUri());
    var text = new StringBuilder(Files.readString(file));
    var places = new TreeSet<Integer>(Comparator.reverseOrder());
    for (var element : widened) {
      var path = trees.getPath(element);
      if (path != null
          && path.getCompilationUnit() == unit
          && trees.getSourcePositions().getEndPosition(unit, path.getLeaf()) >= 0) {
        places.add(placeOfPublic(unit, path.getLeaf(), text));
      }
    }
    places.forEach(place -> text.insert(place, "public "));
    for (var name : imports.getOrDefault(unit, Set.of())) {
      text.insert(text.indexOf("\n", text.indexOf("package ")) + 1, "import " + name + ";\n");
    }
    Files.writeString(file, text);
  }

  /** After the annotations, but before {@code @Nullable}, which belongs to the type. */
  private int placeOfPublic(CompilationUnitTree unit, Tree declaration, CharSequence text) {
    int start = (int) trees.getSourcePositions().getStartPosition(unit, declaration);
    var annotations = Pattern.compile("(@(?!Nullable|interface)\\w+(\\([^)]*\\))?\\s+(//.*\\s+)?)*");
    var found = annotations.matcher(text).region(start, text.length());
    found.lookingAt();
    return found.end();
  }
}
